"""Extends `commit`'s audit of the logs to signatures, the released model and its verification."""
