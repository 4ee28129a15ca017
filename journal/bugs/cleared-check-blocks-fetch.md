# An emptied bank could not fetch a model that was released after a clearing

**Status.** Fixed. No release had the bug.

**Found by.** The independent test of [the fix for replicas](deferred-bank-kept-a-failed-check.md#a-replica-that-missed-the-failure).

**Symptom.** Every party cleared a failed range check, and `--steps` released the last model. A bank that had reported the failure later lost its disk. When the nodes started again, the servers stored
the failure anew and exited with status 0, and the bank waited without a model. Release 0.3.0 gave it the model in 2 s.

**Cause.** The failed record never commits in such a run, so the bank still had to show its clearing. The 10 s that it waited also used up the servers' `--linger`.

**Fix.** A coordinator admits any replica once the run has ended. That session opens no attempt, and the next one admits each replica anew.

**Test.** `tests/cluster/tampering/test_cleared_checks.py::test_emptied_reporter_fetches_the_model_that_was_released_after_a_clearing`
