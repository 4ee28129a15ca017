# A module that couples rows was accepted

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** Attention across rows behind a gate that starts at 0 trained without an error. The weights ended 8.8% of
their movement away from PyTorch's.

**Cause.** The probe compared only outputs, at the initial weights.

**Fix.** It also runs with noise on the weights, and checks that the gradients of parts of a batch add up to the
batch's.

**Cost.** A few more passes when a module is constructed. A stored run or model with such a module is now refused,
because its scores depended on the other rows.

**Test.** `tests/unit/nn/test_torch_modules.py::test_problem_that_the_initial_outputs_hide_is_refused`.
