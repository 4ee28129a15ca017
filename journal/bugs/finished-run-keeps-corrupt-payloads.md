# Restarts of a finished run do not repair corrupt validation payloads

**Status.** Open.

**Found by.** The independent `runbook` test.

**Symptom.** `audit` still failed after two restarts.

**Cause.** Not confirmed. The coordinators probably exit before the background check reads those payloads.

**Fix.** Not attempted.

**Cost.** None.

**Test.** `tests/cluster/test_finished_run_damage.py::test_restart_repairs_corrupt_payloads`, expected to fail
