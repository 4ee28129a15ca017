"""Harnesses, oracles and example data that several tests share."""
