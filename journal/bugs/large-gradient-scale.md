# A large gradient_scale lowered the model's quality without a message

**Status.** Fixed.

**Found by.** An independent test, as a lead.

**Symptom.** Range errors advise a larger `precision.gradient_scale`. At 65,536, average precision fell from 0.68 to 0.53.
At 256, one layer's gradient was up to 39% off on random jobs.

**Cause.** The planner assumed that a class weight makes up for the whole scale. It kept the plan without truncations,
whose loss gradient has only about 8 bits at scale 1.

**Fix.** Above 4 times the default scale, the planner counts the lost bits, and takes the plan with truncations if too few
remain. The error at 256 was then at most 2.2% at initial weights; a trained model also needed
[dither in the hidden layers](hidden-gradient-underflow.md). The silos dither their gradients, and the optimizer's resolution is checked.
More than 256 times the default is refused. Class weights of `cross_entropy` that are all below 1 count as lost bits too.

**Cost.** New runs with a scale above the default can have another digest, and can lose the fused layers; not timed.

**Test.** `tests/unit/nn/test_update_tolerance.py::test_large_gradient_scale_is_within_tolerance` and
`tests/unit/cli/test_budget_refusal.py::test_job_with_too_coarse_gradients_is_refused`.
