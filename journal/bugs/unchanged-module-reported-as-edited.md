# A 0.1.0 run with wrong gradients was told to restore unchanged code

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Its module read a parameter through a plain list.

**Cause.** [The fix for edited modules](edited-module-blames-release.md) assumed that 0.1.0's fingerprint can always be
computed again.

**Fix.** If either cause is possible, the error names both.

**Cost.** None.

**Test.**
`tests/cluster/compatibility/test_upgrade_steps.py::test_run_without_a_fingerprint_is_refused_if_its_gradients_were_wrong`
