"""A node's status files, events and metrics."""
