"""Fixtures that earlier releases wrote, and their tests."""
