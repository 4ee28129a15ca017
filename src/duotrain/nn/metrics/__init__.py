"""Validation metrics, in plaintext and on shares. Start reading at summary.py."""
