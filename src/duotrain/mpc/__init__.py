"""Arithmetic on additive secret shares, and the same arithmetic in plaintext."""
