# A finished orchestrator never repaired a corrupt setup record

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Hundreds of sessions were aborted, and a bank did not get its model.

**Cause.** Each finished silo's connection read record 0, which ended the session that was repairing it.

**Fix.** Until the record is repaired, a silo waits for the session.

**Cost.** None.

**Test.** `tests/cluster/faults/test_combined_faults.py::test_finished_run_repairs_its_setup_record`
