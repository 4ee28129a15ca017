# A replica that had exited without consent halted the release

**Status.** Fixed.

**Found by.** An independent test of releases, on real processes.

**Symptom.** A private job below the minimums ran with every bank's consent. One bank started a spare replica without the option, which exited at step 48.
At step 1,631 of 1,700, every node exited with status 2 because that bank did not consent, although its only running replica did.

**Cause.** A session keeps each bank's newest hello, so that a bank that is down still counts. That was the spare's.

**Fix.** When a replica disconnects, the kept hello takes the consent of the bank's other replicas. A connection with the same replica index does not count,
because it may be the half-open one of a process that restarted without consent.

**Test.** `tests/cluster/releases/test_replica_consent.py::test_replica_that_has_exited_without_consent_halts_no_release`
