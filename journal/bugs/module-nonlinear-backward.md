# A nonlinear backward pass got the gradient of the summed loss

**Status.** Fixed.

**Found by.** The independent `scoring` test.

**Symptom.** With a hook that clamps an activation's gradient, or an `autograd.Function` that adds an L1 penalty, the weights
differed from PyTorch's by 60% and 76% of their movement after 20 steps.

**Cause.** Layers pass on the gradient of the summed loss, which is `batch_size` times that of the objective.

**Fix.** From setup version 5, a probe scales the output gradient by powers of two. If the results do not scale with it,
training divides the gradient by `batch_size` before the module's backward pass, and multiplies after it. Other modules keep
their arithmetic, and so do stored runs. A new run is refused if the scaled pass is not a sum over rows, as with a small
weight decay in a parameter's hook, which each chunk would add again.

**Cost.** Up to five passes of 16 rows before a process's first step. A module with a clamp that only the probe reaches is
scaled too, so a new run of it can differ from an earlier release's by rounding.

**Test.** `tests/nn/test_module_training.py::test_training_matches_pytorch`.
