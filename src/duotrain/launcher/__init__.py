"""Runs every party of a consortium as its own process on one machine."""
