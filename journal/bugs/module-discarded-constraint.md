# A module's in-place weight constraint was discarded

**Status.** Fixed for new runs by [captured graphs](../captured-modules.md). [Stored runs](../../docs/compatibility.md#pytorch-modules) keep the rules of their release. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed, by a refusal. Open for a constraint that the probe does not trigger.

**Found by.** An independent test.

**Symptom.** With `nn.Embedding(max_norm=1)`, `weight.data = renorm(...)` or `weight.data.clamp_`, training exited with 0.
Its weights differed from PyTorch's by 1.5% to 93% of their movement after 20 steps.

**Cause.** Each call loads a copy of the weights. The constraint changed the copy, and the optimizer updated the original.

**Fix.** From setup version 5, a new run is refused if discarding the change alters the next step's weights. The probe
offsets the weights by 1 and by 16 in both directions, because a constraint is often inactive at first. A linear projection,
such as `weight.data *= mask`, gives PyTorch's scores and is accepted; the model file has the weights before the projection.
An independent test then showed that pruning, quantization and a training-only mask passed, with score errors up
to 0.73. The probe now also uses small and irregular weights, and compares evaluation outputs after one gradient step.
Stored runs and models are not refused. Keeping the change was not attempted: an `Embedding` renormalizes only the indexes
in its input, which differ between silos.

**Cost.** A silo constructs each module once more at start-up. A bound within the probe's range is refused even if training
would not reach it. A wider bound is not detected, nor a constraint that only other inputs trigger.

**Test.** `tests/unit/nn/test_module_training.py::test_only_a_new_run_is_refused`.
`test_constraint_outside_the_probe_range_is_refused` is expected to fail.
