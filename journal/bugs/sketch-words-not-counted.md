# A job's limits and default checkpoint interval ignore the sketches

**Status.** Fixed.

**Found by.** The review of sparse embeddings.

**Symptom.** With a batch of 64 and a width of 1, a sketch has about 150 times the words of the rows that it carries. The default interval counted the rows, so a server kept
that many times more sums than intended. A job could also have 4,096 sparse columns, for which the failure bound is only 2^-34, or a sum of 11 times the limit on parameters.

**Fix.** `config/sketch_size.py` gives the job the sketches' sizes. The sums of one interval have three times the tables' state, which is 273 steps instead of 256 for `large-table`.
More than 64 sparse columns, or a silo sum of more than 2^24 words, is refused.

**Test.** `test_sums_between_default_checkpoints_are_a_few_checkpoints_long` and `test_unsupported_job_is_refused` in `tests/unit/training/test_sparse_tables.py`.
