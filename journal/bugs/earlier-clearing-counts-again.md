# An earlier clearing counted for a repeated failed check

**Status.** Fixed.

**Found by.** An independent test of [the fix for replicas](deferred-bank-kept-a-failed-check.md#a-replica-that-missed-the-failure), on real processes.

**Symptom.** A range check failed, every party cleared it, and it failed again. Only the servers cleared it then. The bank's replica that had the first
clearing and had missed the second failure connected, and the step ran a third time. A replica without that clearing got the failure instead.

A standby that had missed a failure and its clearing required no bank's clearing after a takeover. Only the other server still did.

**Cause.** A hello named a clearing only by its record index, which a repeated failure shares. A standby copied a failure, but not a clearing.

**Fix.** A failure names its attempt. A node stores each report with its reporter, its attempt and the number of earlier clearings. A bank must present one attempt
of its newest reports, so any of the replicas that reported is enough. A server's two coordinators exchange their clearings: [each bank's newest report counts](older-clearing-replaces-newer.md).

**Rejected.** One attempt ID for the whole failure would refuse a bank that reported another attempt of the same session.

**Cost.** A bank's full disk stores no attempt, so that bank frees space and clears the failure a second time.

**Tests.** `test_earlier_clearing_does_not_count_for_a_repeated_failure` and `tests/cluster/runbooks/test_repeated_clearing.py`.
