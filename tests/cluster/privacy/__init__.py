"""Checks of promises P3 (a server sees no plaintext) and P4 (no randomness is reused)."""
