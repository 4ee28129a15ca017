# A node that ran again on a new disk still counted as failed

**Status.** Fixed. No release had it.

**Found by.** The independent test of the agents' fixes, on real processes.

**Symptom.** A coordinator failed for good, and its agent started it again on an empty disk. It became the standby, and later took over.
Its machine then stopped while the other coordinator returned, and the run was `failed` after 15 s instead of waiting.
Likewise, a failure of the other coordinator, or of a bank's other replica, failed the run although the replaced node worked.

**Cause.** Only the failed disk kept the node stopped, but the report of the failure was final for its revision.

**Fix.** An agent that starts such a node reports it as running, with a higher `restart_count`, which orders a node's reports.

**Rejected.** Keeping the node stopped on the new disk. The server would then have no standby until every party approves an amendment.

**Cost.** One field in a node's report.

**Test.** `test_node_that_restarts_on_a_new_disk_is_a_spare_until_its_next_failure`.
