"""A server's worker process."""
