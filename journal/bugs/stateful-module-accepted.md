# Modules with a call counter or a NumPy generator were accepted

**Status.** Fixed for new runs by [captured graphs](../captured-modules.md). [Stored runs](../../docs/compatibility.md#pytorch-modules) keep the rules of their release. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed for a counter or generator in an attribute of a submodule, and for NumPy's global generator. Open for other state.

**Found by.** Two leads of an independent test.

**Symptom.** A module that changes its behaviour after 40 training calls was accepted, and its validation loss was 0.086 from that of
`predict`'s scores. Rare stochastic depth from a NumPy generator was refused only by chance.

**Cause.** The probe repeated a call many times only if PyTorch's or Python's default generator had advanced.

**Fix.** It also watches NumPy's global generator and generators in attributes, and then repeats a call 1,024 times instead of 256. A scalar
attribute that changes between equal calls is advanced as if by 2^30 calls, and the outputs must not change. Refusing every such attribute
was rejected, because a counter for logging is harmless and stored runs may have one. No probe can find all state: a counter in a closure
or a container, or a much rarer random event, still passes.

**Cost.** Four more calls per probe. Stored runs and models of such modules are refused.

**Test.** `tests/unit/nn/test_torch_modules.py::test_problem_that_the_initial_outputs_hide_is_refused` and
`test_counter_that_does_not_affect_the_outputs_is_accepted`.
`test_call_counter_in_a_container_is_refused` is expected to fail.
