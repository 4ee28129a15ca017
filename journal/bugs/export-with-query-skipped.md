# A bank's export with only a manifest and a schema was skipped

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `local` exited with 0 without that bank.

**Cause.** The [exception for script directories](manifest-directory-refused.md) counted `schema.sql` as a script.

**Fix.** SQL files no longer count.

**Cost.** None.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_manifest_beside_a_script_marks_no_export`
