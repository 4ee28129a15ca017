"""Virtual batches: the rows of each step, also while silos are deferred."""
