# A worker's repeated crashes were counted against a bank

**Status.** Fixed.

**Found by.** Not recorded. The simulation reproduces it.

**Symptom.** After three crashes of a worker within one step, a working bank was named, and deferred or replaced by its
standby.

**Cause.** A bank's report of its lost connection can precede the coordinator's own detection, and then counted as the
bank's failure.

**Fix.** While a server process is down, the count of each replica that failed within the last second is discarded.

**Cost.** A replica that does fail gets three more attempts if a server process goes down at that moment.

**Test.** `tests/simulation/test_repeated_faults.py::test_crash_loop_of_a_worker_is_not_attributed_to_a_bank`
