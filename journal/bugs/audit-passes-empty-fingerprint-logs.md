# `audit` passes with empty fingerprint logs

**Status.** Open.

**Found by.** The independent `runbook` test.

**Symptom.** With every log truncated, it prints "0 seed fingerprints" and passes.

**Cause.** It checks only that each log exists. A node that has only copied records may have an empty one.

**Fix.** Not attempted.

**Cost.** None.

**Test.** `tests/cluster/test_finished_run_damage.py::test_audit_fails_if_every_fingerprint_log_is_empty`, expected to
fail
