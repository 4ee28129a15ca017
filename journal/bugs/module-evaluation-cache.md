# A module with an evaluation cache was scored with its initial weights

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A module stored a function of its weights at its first evaluation call, and cleared it in `train(True)`. It trained and
validated correctly, but `predict` and ONNX were 0.21 from PyTorch's scores.

**Cause.** The probe's last call filled the cache from the initial weights, and later calls replaced the weights without leaving
evaluation mode. They also set the mode before the weights, so a module that folds or merges weights in `train(False)` used those of
the previous call. In evaluation mode, the probe compared a module only with itself.

**Fix.** Each call changes the weights in training mode and sets the requested mode afterwards, as a PyTorch loop does. The probe
compares an evaluation at noisy weights with that of a second module, and refuses a cache that `train(True)` does not clear.

**Cost.** Such a cache is computed once per chunk. Not timed. A stored run or model is refused if its module never clears the cache, or
changes its parameters in `train(False)`; their scores were wrong.

**Test.** `tests/unit/nn/test_torch_modules.py::test_evaluation_uses_the_given_weights` and
`test_problem_that_the_initial_outputs_hide_is_refused`.
