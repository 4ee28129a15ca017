# Training resumed although a deferred bank had not cleared a failed check

**Status.** Fixed. A replica that was down at the failure still has no file to clear, and can stand in for its bank once both servers have cleared theirs.

**Found by.** The independent `operator` test.

**Symptom.** Under `defer`, a bank returned and its rows failed a range check. The others ran `clear-failure`, and that step and 20 more committed without the bank, which still stored the failure.

**Cause.** A session does not wait for a bank that the newest step deferred, and a clearing left no trace from which a coordinator could make an exception.

**Fix.** `clear-failure` leaves an empty file with the failed record's index. Until that record commits, a coordinator requires every bank's hello, which presents any stored failure.

**Cost.** After a clearing, the run waits for a bank that is down.

**Test.** `tests/cluster/tampering/test_cleared_checks.py::test_training_waits_for_a_deferred_bank_after_a_clearing`
