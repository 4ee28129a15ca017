"""The HTML report of one party."""
