# A replica of an earlier, failed run halted the next run

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Every node reported a range error that the run never had, until all parties cleared it.

**Cause.** Making failed range checks durable let a coordinator take one from any replica's hello.

**Fix.** It ignores that of a replica whose data is not in the setup record. Before the setup, [it cannot
tell](earlier-replica-before-setup.md).

**Cost.** None.

**Test.** `tests/cluster/faults/test_combined_faults.py::test_failed_check_of_a_replica_with_other_data_does_not_halt_the_run`
