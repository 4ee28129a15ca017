# Adam exceeded its error bound for extreme betas

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With `betas = [0.1, 0.02]`, a step was 0.0035 `lr` off, against a bound of 0.001. `[0, 0.99999]` and an `lr`
below 5e-7 could exceed the bound too.

**Cause.** `betas[1]` was applied in multiples of 2**-12. In the other cases the inverse root's table had too few bits.

**Fix.** The planner checks both, and otherwise takes the [wide Adam](server-gradient-underflow.md), whose decay has 30 bits
and whose table follows the step's bias correction. A job that this does not serve is refused.

**Cost.** New runs of these jobs are slower and have another digest. Adam with an `lr` below 6e-8, or a nonzero `betas[1]`
below 4e-6, is now refused.

**Test.** `tests/unit/nn/test_update_tolerance.py::test_job_that_needs_more_bits_is_accepted_and_within_tolerance`.
