# Stored runs with parameter hooks were refused with a false cause

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The error said to restore code that was unchanged, and the changelog omitted the case.

**Cause.** 0.1.0 computed wrong gradients for them too, but only a run without a stored fingerprint got that
explanation.

**Fix.** Any run with another fingerprint gets it, and the changelog lists hooks and `ParameterList` slices.

**Cost.** None.

**Test.**
`tests/cluster/compatibility/test_upgrade_steps.py::test_run_without_a_fingerprint_is_refused_if_its_gradients_were_wrong`
