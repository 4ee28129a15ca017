# A script directory with `manifest.json` was refused

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `data/etl/` with a script and a manifest was refused as a table without part files.

**Cause.** An unreleased fix counted every `manifest.json` as the marker of an export.

**Fix.** It is a marker only without a script beside it.

**Cost.** A new run still refuses a directory with a manifest and no script, which could be a bank's failed export.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_manifest_beside_a_script_marks_no_export`.
