# A bank named like a file of the run directory failed `local`

**Status.** Fixed.

**Found by.** A lead from testing.

**Symptom.** With a data file such as `result.json.parquet`, `local` failed with an error about a
directory, for some names only after training.

**Cause.** Each bank's state directory lies beside the run's own files.

**Fix.** A new local run refuses those names before it writes anything. The name of another bank's
replica directory was already refused before training.

**Cost.** Such a file must be renamed.

**Test.** `tests/unit/cli/test_reserved_silo_names.py`
