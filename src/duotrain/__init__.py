"""Two-server secure training that is bit-identical to central training."""
