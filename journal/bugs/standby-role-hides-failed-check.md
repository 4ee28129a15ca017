# A failed range check was forgotten when its coordinator became the standby

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `power` test.

**Symptom.** Only replica 1 of each server had stored the failure. After a restart with emptied banks, each replica 0 became active and ran the step again.

**Cause.** The failure travelled only from the active coordinator to the standby.

**Fix.** The standby's first request has its failed check, its end of the run and its final plan. The other coordinator stores them before it begins the term.

**Cost.** None.

**Test.** `tests/simulation/test_standby_copy.py::test_failed_check_at_the_lower_ranked_coordinator_ends_the_run`.
