# An accepted private job stopped at a step that it could not release

**Status.** Fixed.

**Found by.** The independent `release-fixes` test, before 0.4.0.

**Symptom.** With weight decay and 1,500 warm-up steps, a job stopped early at step 2,000, whose 238 effective steps needed every bank's consent.
`release_best` could release such a step unchecked.

**Cause.** The banks checked only the earliest stop and the last step, and for `release_best` the interval times powers of two. The effective steps
fall during a warm-up and rise afterwards.

**Fix.** The checks before training cover all validations. A bound takes 3 ms, so validations within about 1/16 of their step share that of the first,
and the release uses the same one. Both validations next to the warm-up's end have their own.

**Cost.** Up to about 50 bounds for each factor of 10 in the step count, once in each process.

**Test.** `tests/unit/training/test_release_bound.py::test_validation_at_the_end_of_the_warmup_needs_the_effective_steps`
and `test_accepted_job_can_release_every_early_stop`
