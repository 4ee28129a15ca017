# `audit` passed without any fingerprint log

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After a cleanup of `*.log`, it printed "0 seed fingerprints" and passed.

**Cause.** A missing file counted as an empty one.

**Fix.** Records or a head without that file are a finding.

**Cost.** None.

**Test.** `tests/unit/cli/test_evidence.py::test_a_missing_chain_or_head_fails_the_audit`
