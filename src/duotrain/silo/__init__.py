"""A bank's main process."""
