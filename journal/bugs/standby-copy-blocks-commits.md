# A standby that joined a long chain stopped all commits

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `review` test.

**Symptom.** No step committed for about 20 s while a standby stored 400,000 steps.

**Cause.** Training replaced the state payload during each round of the copy, so no round was stored before the last, for which commits wait.

**Fix.** The active coordinator keeps a round's payloads until the standby has them, so every round is stored. Each batch of a spool counts as progress of the disk.

**Cost.** During a copy, the active coordinator's disk holds at most one more set of retained payloads.

**Test.** `tests/simulation/test_standby_copy.py::test_commits_wait_only_for_records_after_those_that_the_standby_has_stored`.
