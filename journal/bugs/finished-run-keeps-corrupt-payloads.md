# Restarts of a finished run did not repair corrupt validation payloads or old records

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `audit` still failed after two restarts.

**Cause.** Only the background check read those files, and it starts 0.125 s after the synchronization. If the other
nodes were already waiting, the coordinators had exited by then. It also ended the session at the first corrupt payload,
so each session repaired only one.

**Fix.** A coordinator that starts on a finished chain reads every record and validation payload before its first
synchronization. The background check reads its whole batch before it ends the session. The first test used `local`,
whose nodes start slowly enough for the background check, and so never failed. Its replacement starts the coordinators
last.

**Cost.** A restart of a finished run reads the whole chain once.

**Test.** `tests/cluster/storage/test_finished_run_damage.py::test_restart_repairs_corrupt_payloads_and_records`, and
`tests/unit/audit/test_damaged_evidence.py`
