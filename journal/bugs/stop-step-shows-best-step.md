# Early stopping shows the servers the best step

**Status.** Open. The manual was wrong, and is corrected.

**Found by.** The independent `secrecy` test of 0c1e8b0.

**Symptom.** The helper's log ended at step 80, and 80 - 3 * 5 was the banks' `best_step`, although the manual said that the servers do not learn it.

**Cause.** The servers compute every step, so they see the last one. It is `patience` validations after the best, and the job is public.

**Fix.** None is possible. A server computes each step, so it knows the last step L, and the job defines L as the best step plus `patience * interval`.
To hide the best step, the distribution of the servers' last step must not depend on it. It is at least L, and L can be `training.steps`, so every
run would have to compute all of `training.steps`. That is `release_best` without early stopping, which a job can already choose. docs/validation.md now states what the servers can derive.

A delay that only the banks know does not help. With 0 to `k` further validations, the servers still know the best step among `k + 1`, and the run computes `k / 2`
more intervals on average. It would pass the test, and break the promise of when training stops. Dummy steps are no cheaper than real ones, because the servers do their work.

**Cost.** None.

**Test.** `tests/unit/training/test_stop_step.py::test_last_step_does_not_show_the_best_step`, which is expected to fail.
