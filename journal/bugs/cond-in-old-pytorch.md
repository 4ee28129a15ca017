# `torch.cond` fails after the probe in PyTorch 2.5

**Status.** A new run needs PyTorch 2.13 since 0.3.0, and that version works. The rest describes 0.2.0.

**Status in 0.2.0.** Open. It came with the fix in [module-nonlinear-backward.md](module-nonlinear-backward.md).

**Found by.** An independent test.

**Symptom.** With PyTorch 2.5.0, a new run of such a module halts and a stored one does not resume. 2.13 works, and the
versions between are untested.

**Cause.** After one call under `observe_operators`, later calls of `torch.cond` raise TypeError.

**Fix.** None. Resetting the compiler's cache and registering a dispatch rule both failed. Without the observer, the
probe can hang on an iterative module.

**Cost.** None.

**Test.** `tests/unit/nn/test_module_training.py::test_conditional_module_trains` is expected to fail with such a version.
