# `report` dropped directories with equal names

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With two `worker-0` directories, one's restarts were missing from the report.

**Cause.** Events were keyed by the last component of the path.

**Fix.** They are keyed by the shortest end of the path that is unique.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_local_recovery.py::test_report_lists_the_events_of_directories_with_equal_names`
