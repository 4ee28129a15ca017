# A silo of a warm-started 0.1.0 run scanned its table at every restart

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With 4 million rows, recovery took 2.8 s in place of 1.0 s.

**Cause.** [A fix](warm-start-ignores-partition-value.md) added the setup version to the cache's key but not to its file
name, so two scans overwrote each other.

**Fix.** The name has both versions.

**Cost.** None.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_scans_of_two_setup_versions_are_both_kept`
