"""Keeps the copies of the chain equal. Start reading at machine.py."""
