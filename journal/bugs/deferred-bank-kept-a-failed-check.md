# Training resumed although a deferred bank had not cleared a failed check

**Status.** Fixed, also for [a replica that missed the failure](#a-replica-that-missed-the-failure).

**Found by.** The independent `operator` test.

**Symptom.** Under `defer`, a bank returned and its rows failed a range check. The others ran `clear-failure`, and that step and 20 more committed without the bank, which still stored the failure.

**Cause.** A session does not wait for a bank that the newest step deferred, and a clearing left no trace from which a coordinator could make an exception.

**Fix.** `clear-failure` leaves a file with the failed record's index. Until that record commits, a coordinator requires every bank's hello, which presents any stored failure.

**Cost.** After a clearing, the run waits for a bank that is down.

**Test.** `tests/cluster/tampering/test_cleared_checks.py::test_training_waits_for_a_deferred_bank_after_a_clearing`

## A replica that missed the failure

**Symptom.** Once both servers had cleared a failure, an emptied replica, or one that had been down, let the step run again without its bank's clearing.

**Cause.** A hello without a failure counted as a clearing.

**Fix.** A coordinator stores every reporter, and `clear-failure` keeps their names. A hello has the index that its replica cleared last. Until the failed record commits, a reporting bank's replicas wait
for one that has cleared it. After 10 s they get the failure, and the run halts as if they had stored it. So each `clear-failure` at that bank allows at most one more try.

Waiting for the reporting replica's index instead would have accepted its emptied directory.

**Cost.** If the replica that has cleared starts over 10 s after another one, the parties must clear again. A coordinator writes the failure once more for each further reporter.

**Test.** `test_replica_that_missed_a_failed_check_does_not_clear_it_for_its_bank`, and `test_replica_that_missed_a_failed_check_joins_beside_one_that_has_cleared_it`.

That fix left [a gap at standbys](standby-forgets-reporting-banks.md), and [blocked a fetch of the model](cleared-check-blocks-fetch.md).
