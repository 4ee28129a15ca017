# `local-agents` ignored a new data directory

**Status.** Fixed.

**Found by.** The independent `user` test.

**Symptom.** With February's `--data-dir`, a run validated January's 1,047 rows instead of 3,181.

**Cause.** A policy was written only if none existed.

**Fix.** The files of the dataset `local` follow `--data-dir`, unless a run on the earlier files is open, which is refused.

**Cost.** A rewritten policy loses its comments.

**Test.** `test_local_agents_use_a_new_data_directory_and_keep_other_keys`.
