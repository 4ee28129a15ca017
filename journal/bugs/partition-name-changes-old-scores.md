# A partition's name changed an old model's scores

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Null years under `year=0/` were read as 0, and the scores of a 6bd944d model moved by up to 0.97.

**Cause.** An unreleased fix filled nulls from the directory's name under every category version.

**Fix.** Only category version 3 fills them, so stored runs on such tables also resume. The changelog lists the change for new runs.

**Cost.** A new run takes a placeholder like `year=0` as a value, without a warning; it cannot be told from a real 0.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_only_a_new_run_fills_nulls_from_a_partition_name`.
