# The training probe crashed, hung or refused for correct modules

**Status.** Fixed. No release had this bug.

**Found by.** An independent test.

**Symptom.** `torch.cond` and `torch.compile(fullgraph=True)` ended in an internal error, also when a stored run resumed.
A module that iterates until convergence hung at start-up. An equilibrium layer was refused as not additive.

**Cause.** The probe ran every module under a dispatch mode that supported neither feature. The iteration diverged with the
probe's large weights. A gradient divided by 2^24 was close to the equilibrium solver's absolute tolerance.

**Fix.** The dispatch mode passes on higher-order operators and compiled code, and an exception under it skips only that check.
Training passes stop at 16 times the module's usual operator count. Additivity is checked at the job's
`batch_size` with a tolerance of 0.1%, and with a zero gradient.

**Cost.** A constraint is not detected with weights for which the module raises or reaches the operator limit.
Only PyTorch 2.13 was tested.

**Test.** `tests/unit/nn/test_module_training.py::test_setup_version_5_changes_only_a_nonlinear_backward_pass`.
