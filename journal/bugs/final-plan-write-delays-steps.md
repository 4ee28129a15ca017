# A bank's write of the final plan delayed the next deferred step

**Status.** Fixed. No release had the bug.

**Found by.** The independent test of [`unmasked-plan.v1`](restored-servers-send-second-sum.md).

**Symptom.** One of five banks was down, and each fsync of another took 100 ms. The run made 24 or 25 steps per 10 s, against 32 or 33 without that file.

**Cause.** The write shared its thread with `deferred-plans.v1`, for which a step waits.

**Fix.** It has its own thread, only in a job with final plans. The run then made 33 steps per 10 s. Each figure is from three intervals of one run.

**Test.** `tests/cluster/slow_banks/test_plan_history.py::test_deferred_steps_do_not_wait_for_the_write_of_a_final_plan`
