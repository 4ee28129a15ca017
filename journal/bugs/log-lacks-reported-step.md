# After a power loss, the orchestrator's `log` lacked a step that it had reported

**Status.** Fixed.

**Found by.** The independent promise check.

**Symptom.** `log` ended one step early until the servers reconnected.

**Cause.** The orchestrator marked a record as confirmed without an fsync.

**Fix.** The mark is fsynced.

**Cost.** A third sequential fsync per commit.

**Test.** `tests/unit/commit/test_storage_faults.py::test_the_orchestrator_fsyncs_each_transaction_before_it_reports_a_step`
