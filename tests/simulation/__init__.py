"""A deterministic simulation of duotrain.commit under faults. See `__main__` to run many seeds."""
