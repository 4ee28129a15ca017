# Two checks of the limit on open files omitted the role connections

**Status.** Fixed after 0c1e8b0.

**Found by.** An independent test of standby coordinators.

**Symptom.** With a standby, `duotrain check` passed a limit under which the coordinator refused to start. A coordinator also admitted more spare replicas than its limit covered.

**Cause.** Only the check at a node's start counted a silo's second connection, which reports the coordinator's role.

**Fix.** `count_silo_connections` doubles the count if either server has a standby.

**Cost.** A spare replica has no role connection to a server without a standby, and counts twice there too.

**Test.** `test_check_counts_the_role_connections_of_a_standby` and `test_limit_on_open_files_counts_the_role_connections_of_spare_replicas`.
