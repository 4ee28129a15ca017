# Post-accumulate hooks and scheduled gradient hooks trained a wrong model

**Status.** Fixed for new runs by [captured graphs](../captured-modules.md). [Stored runs](../../docs/compatibility.md#pytorch-modules) keep the rules of their release. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed, by a refusal. Open for a hook that the probe does not trigger.

**Found by.** An independent test.

**Symptom.** With a clamp in `register_post_accumulate_grad_hook`, or a gradient reversal that starts after a number of calls,
training exited with 0. The weights differed from PyTorch's by 56% and 163% of their movement after 20 steps.

**Cause.** Training uses `torch.autograd.grad`, which never calls a post-accumulate hook. The counter probe compared only outputs.

**Fix.** From setup version 5, a new run is refused if `Tensor.backward` leaves other gradients or weights than
`torch.autograd.grad`, or if advancing a counter changes the gradients. A hook that only logs is accepted. Calling the hook
is not possible in a backward pass, because it needs the sum over all silos.

**Cost.** Up to six passes of 16 rows at start-up. A clamp that the probe's mean gradient does not reach is not detected,
nor a schedule that ends within the probe's own calls.

**Test.** `tests/unit/nn/test_module_training.py::test_only_a_new_run_is_refused`.
`test_post_accumulate_hook_outside_the_probe_range_is_refused` is expected to fail.
