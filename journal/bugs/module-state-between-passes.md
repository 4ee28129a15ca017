# A module's backward pass used another chunk's tensor

**Status.** Fixed for new runs by [captured graphs](../captured-modules.md). [Stored runs](../../docs/compatibility.md#pytorch-modules) keep the rules of their release. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed. Open for a hook that is inactive on the probe's inputs, which gave an error of 1.2%.

**Found by.** An independent test.

**Symptom.** With a hook that reads a tensor which `forward` stored on the module, the weights were 11% from PyTorch's,
and `verify` failed. Unequal chunks, or a mask that `forward` applies to a parameter under `no_grad`, ended the run
instead.

**Cause.** A silo runs the forward passes of several chunks before their backward passes, and so did the second pass for
a nonlinear hook. No probe used that order.

**Fix.** A probe now does. If its gradients differ or it raises, each backward pass first repeats its forward pass,
under one lock. That gives the same bits wherever the old order was right, so it applies to stored runs too.
The first version hung on an equilibrium layer, as an independent test found, so that backward pass has an operator limit.
It also missed a branch behind a factor that starts at 0, so the weights have noise.

**Cost.** Seven passes of 16 rows before a process's first step, and a second forward pass for such modules.

**Test.** `tests/unit/nn/test_module_training.py::test_backward_pass_is_independent_of_a_later_chunk`
`test_stored_tensor_outside_the_probe_range_is_independent_of_a_later_chunk` is expected to fail.
