# `local` never resumed after the orchestrator's state was lost

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** Each invocation exited with status 2 at once, although the helper had every record.

**Cause.** The progress display read the orchestrator's chain for the table sizes as soon as an old status file showed a
step, before the node could repair it.

**Fix.** The display waits until the chain is readable.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_local_recovery.py::test_local_resumes_after_damage_to_the_orchestrator`
