# A bank with an empty export was skipped

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** A directory with only `_SUCCESS` and `schema.yaml` was left out, and `local` exited with 0.

**Cause.** One ignored file made the directory neither empty nor data.

**Fix.** A directory with an export marker is a table, so its missing parts are an error.

**Cost.** None.

**Test.** `tests/unit/data/test_directory_entries.py::test_export_without_parts_is_refused_beside_any_other_file`.
