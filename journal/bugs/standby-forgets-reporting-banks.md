# A standby knew only the first bank that reported a failed check

**Status.** Fixed before any release stored the reporters.

**Found by.** The independent test of [the fix for replicas](deferred-bank-kept-a-failed-check.md#a-replica-that-missed-the-failure).

**Symptom.** Two banks reported a failed range check, and the four coordinators cleared it. Both first coordinators and the second bank then lost their disks. In 3 of 3 runs, the standbys
tried the step again with that bank, whose operator's clearing they had not seen. With the first coordinators' disks, the run halted.

**Cause.** `RunOutcome` had one reporter's name.

**Fix.** It has every name, and a further reporter wakes the log sender.

**Test.** `tests/simulation/test_standbys.py::test_standby_stores_every_bank_that_reported_a_failed_range_check`
