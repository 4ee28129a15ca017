# `report` wrote a bank's cells to a world-readable file

**Found by.** The independent `secrecy` test.

**Symptom.** `report.html` quoted the most frequent card numbers, with mode 0644. `validation.jsonl` had that mode too.

**Cause.** Both writers passed `PUBLIC_MODE`.

**Fix.** Both use the default mode 0600.

**Cost.** A user who shares the page through a directory must change its mode.

**Test.** `tests/cluster/validation/test_reported_metrics.py`.
