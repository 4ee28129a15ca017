# A correct 0.1.0 run was declared wrong after an edit of its module

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The error advised a new run, although restoring the code resumed it.

**Cause.** [A fix](unlisted-module-refused.md) judged the current code without comparing it with the stored fingerprint.

**Fix.** The error names wrong gradients only if the stored fingerprint is absent or that of this code.

**Cost.** None.

**Test.**
`tests/cluster/compatibility/test_upgrade_steps.py::test_run_without_a_fingerprint_is_refused_if_its_gradients_were_wrong`
