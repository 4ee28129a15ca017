# Old evidence beside its own directory was reported as reused randomness

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `audit` gave 44 `randomness` findings for a healthy run.

**Cause.** Evidence of version 1 has no `directory_id`.

**Fix.** If such a fingerprint log is a prefix of another, one `directory` finding says to omit or rewrite the file. Passing was rejected,
because a cloned directory looks the same.

**Cost.** That audit still fails, with the remedy.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_version_1_evidence_that_repeats_a_log_is_reported_as_such`.
