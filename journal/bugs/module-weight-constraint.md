# A weight constraint through `.data` gave wrong gradients

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** A module that assigns `weight.data` in `forward` ended 0.537 away from its equivalent. One that calls
`weight.data.clamp_` was refused, also in a stored run.

**Cause.** The backward pass reloaded the unconstrained weights into the parameter that autograd had saved.

**Fix.** The backward pass restores the tensors that the forward pass left in the parameters.

**Cost.** Not timed.

**Test.** `tests/unit/nn/test_torch_modules.py::test_both_passes_use_the_given_weights`.
