# `check` passed a coordinator's state directory of another job

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The coordinator then refused it.

**Cause.** [The first fix](preflight-passes-other-job.md) covered only silos.

**Fix.** `check` compares the chain's job hash too.

**Cost.** None.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_check_compares_the_data_with_that_of_the_stored_run`
