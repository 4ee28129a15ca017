# A small max_grad_norm rounded SGD's rate, down to zero

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With `max_grad_norm = 1e-4` the server weights did not move. At 0.2 a step was still 1e-4 off, ten times the
documented bound.

**Cause.** The rate is an integer at the residual's scale. Clipping makes the velocity's unit finer, but the residual's bits
were limited by `lr` alone.

**Fix.** If the rate's rounding exceeds 8e-6 of it, the residual takes every free bit.

**Cost.** New runs of most SGD jobs with a `max_grad_norm` of about 10 or less have another digest. The update's second
truncation has more bits; not timed.

**Test.** `tests/unit/nn/test_update_tolerance.py::test_job_that_needs_more_bits_is_accepted_and_within_tolerance`.
