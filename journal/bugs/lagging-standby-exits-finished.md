# A standby that had not caught up exited as finished

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `leads` test.

**Symptom.** Behind a slow link, a standby exited with status 0 and none of the run's 600 steps.

**Cause.** The active coordinator waited for `--linger`, and then sent `Finish` whatever the standby had stored.

**Fix.** It waits for as long as the standby is linked and the copy has every record. If it gives up, the standby exits with an error that calls its directory incomplete.
A halt carries the failed check itself, so a lagging standby stores that too.

**Cost.** The active coordinator exits later. The banks do not wait for it.

**Test.** `tests/simulation/test_standby_copy.py::test_active_coordinator_waits_at_the_end_for_a_standby_that_is_catching_up`.
