# Deep server models rounded gradients away, with SGD and with Adam

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** With three server layers, `pos_weight` 5,000, batches of 32 and momentum 0.99, the weights ended 7% of their
movement away from float64 after 100 steps. With Adam, `pos_weight` 10 and batches of 256, one-hot weights moved 69% as far.
The cluster and the reference agreed, and exited with 0.

**Cause.** The optimizers kept about 40 bits below the largest gradient that the range checks allow, and nothing checked
what that left. The resolution was 0.0625 in the first job, and raised `eps` to 3.8e-6 in the second. The integer
coefficient of weight decay had the same fault.

**Fix.** `nn/resolution.py` states the resolution that a job needs. The planner takes the cheapest arithmetic that has it,
and the setup is refused if none does. The new wide SGD splits each product with a constant in two, and the wide Adam keeps
its second moment in four words. That gains 18 and about 15 bits. The jobs now end 0.03% away, and move 100% as far.
Runs of setup versions 1 and 2 keep their arithmetic.

Planning the gradient's norm check for more jobs was not chosen: it gains only 8 bits, and its lower limit could end runs
that train today. A first threshold of 2**-20 for all SGD jobs changed two small released jobs whose rounding was below the
loss gradient's dither, so it now applies only where the rounding is biased against a class.

**Cost.** Only jobs that need the wide arithmetic change, in digest and speed. Their update takes 22 rounds instead of 4
with SGD and 30 instead of 17 with Adam, with about twice the traffic. Adam's stored state has 7 words per weight instead
of 5. Steps per minute were not measured.

**Test.** `tests/unit/nn/test_update_tolerance.py::test_job_that_needs_more_bits_is_accepted_and_within_tolerance` and
`::test_each_update_is_within_tolerance_on_random_jobs`.
