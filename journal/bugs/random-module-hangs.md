# A random module was accepted, and `local` waited forever

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** With dropout before a layer that starts at 0, every node had another fingerprint and refused the others.

**Cause.** That of [the coupled module](coupled-module-accepted.md). The fingerprint had noise on its weights, and the
probe did not.

**Fix.** The probe has it too. If a call draws from PyTorch's or Python's generator, it is repeated 256 times, which
finds stochastic depth. Refusing every draw would refuse a module that draws with a probability of 0.

**Cost.** That of the probe.

**Test.** `tests/unit/nn/test_torch_modules.py::test_problem_that_the_initial_outputs_hide_is_refused`.
