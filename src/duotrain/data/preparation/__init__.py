"""Scans a table and caches its prepared rows. Start reading at table.py."""
