# Tests of failed range checks depended on the machine's load

**Status.** Fixed. The product was correct.

**Found by.** CI on a loaded machine, and then random pauses of the tests' nodes.

**Symptom.** In `test_failed_step_beside_a_checkpoint_is_not_retried`, both coordinators exited with status 0, as if a failed
check had been retried. Pauses reproduced that in 3 of 148 runs. In one run of another test, `check_retry_is_refused` did
not find the failure in the helper's log.

**Cause.** `FailCheck` alters only the first attempt of its step. The checkpoint's bank was late, so the orchestrator gave
the checkpoint to the other bank and dropped the altered step with it. Neither server had sent that step's `CheckShare`,
so no check was opened or failed, and the retry was unaltered. Separately, a node writes its log and `failed-check.v1`
after the event that `check_retry_is_refused` awaited.

**Fix.** The two tests in which the orchestrator can replace a late bank before the altered check disable such aborts.
Their assertions are unchanged, and each case fails if `allows_opening` ignores a failure. `check_retry_is_refused` awaits
the log entry and the file. Altering every attempt was rejected, because a second failure would hide a discarded one.

**Cost.** None.

**Test.** In `tests/cluster/tampering/test_failed_checks.py`, that test and `test_no_substitute_continues_for_a_bank_whose_check_failed`
each passed 160 of 160 runs with pauses.
