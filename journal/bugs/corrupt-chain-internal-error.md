# A flipped column type crashed the coordinator at every start

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The coordinator and `check` exited with an internal error.

**Cause.** Reading a damaged database assumed that each SQLite error has a code, and that `record_index` is an integer.

**Fix.** Both cases count as corruption, so the chain is copied from the other server.

**Cost.** None.

**Test.** `tests/unit/commit/test_storage_faults.py::test_a_flipped_column_type_is_repaired`
