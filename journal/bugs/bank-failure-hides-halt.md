# A bank's failure hid the rewind values at a server's agent

**Status.** Fixed.

**Found by.** `test_amendments_rewind_a_run_and_fetch_a_lost_model`, in one of three runs of the suite, before any release.

**Symptom.** The orchestrator's `runs` showed only that a silo had failed, and not the hash and count of the rewind.

**Cause.** The helper's halt reached the banks first, and their outcomes stopped the orchestrator's nodes before its coordinator had exited
with the cause. The run's reason was that of the earliest outcome.

**Fix.** A server's runner outlasts a bank's failure by up to 10 s, and a server's outcome gives the reason before a bank's. The cluster
test is unchanged.

**Cost.** After a bank's own failure, the next run in that slot starts up to 10 s later.

**Test.** `test_banks_failure_does_not_hide_the_cause_of_a_halt`.
