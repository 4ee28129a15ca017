"""Which rows an attempt uses, and which workers serve rows and shards."""
