# The promise checker took quadratic time in the number of banks

**Status.** Fixed.

**Found by.** A run of 1,000 banks, whose check took over 7 minutes.

**Cause.** Each query for a node's entries, events or heartbeats scanned all records. The debts, the deferred plans and the list of coordinators were recomputed in loops over outages and steps.

**Fix.** `History` indexes or caches them once. The checks of a record of 4 banks, cloned to 1,000, took 1.0 s instead of 50 s, without the audit. The real run of 1,000 banks was not checked again.

**Test.** `tests/cluster/faults/test_checker.py` covers the verdicts, and no test limits the time. The old and the new code gave identical messages and figures for that test's run, each of its corruptions and the cloned record.
