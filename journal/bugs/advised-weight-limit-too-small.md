# The advised weight limit was exceeded again

**Status.** Fixed.

**Found by.** A review of the known issue [range checks end runs](range-checks-end-runs.md).

**Symptom.** A job with `lr` 10 failed with "set precision.weight_limit = 64", and failed again with 64. It finishes with 512.

**Cause.** The advice was four times the limit. The check opens one bit, so nobody knows the weights' norm or its later growth.

**Fix.** The error names the largest limit that the planner accepts. In a plan with truncations a larger limit lowers that of the
hidden activations, so the advice stops where one unit could exceed it: 128 for server layers 128-64-1. The message says that a lower
limit rounds less. Weights that outgrow every limit still need a lower `lr`, and at the largest limit the error advises only that and `weight_decay`.

**Cost.** A user who follows the advice gets coarser weights than the run may need. No digest changes.

**Test.** `tests/unit/reference/test_fixed_point_limits.py::test_advised_weight_limit_finishes_a_run_whose_weights_keep_growing` and
`tests/unit/reference/test_weight_limit_advice.py`.
