"""Durable and private files, and the locks of state directories."""
