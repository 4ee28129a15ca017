# `audit` passed with empty fingerprint logs

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With every log truncated, it printed "0 seed fingerprints" and passed.

**Cause.** It checked only that each log exists.

**Fix.** It fails if both servers have records and neither has a fingerprint. Requiring one of every node was rejected:
a server that has only copied records, a standby and a worker create no seed.

**Cost.** A finished run in which both servers lost their disks in turn fails the audit, because that evidence is gone.

**Test.** `tests/cluster/storage/test_finished_run_damage.py::test_audit_fails_if_every_fingerprint_log_is_empty`, and
`tests/unit/audit/test_damaged_evidence.py`
