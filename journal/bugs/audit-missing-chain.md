# `audit` passed when the servers had no chain

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** "Audit passed." although neither server held a record.

**Cause.** A directory with only a fingerprint log counted as a worker's, and `--run-dir` skipped directories that were
missing.

**Fix.** Fingerprints without a chain or a head are a finding, because workers create no seeds. `--run-dir` includes
every party that has an identity.

**Cost.** None.

**Test.** `tests/unit/cli/test_evidence.py::test_a_missing_chain_or_head_fails_the_audit` and
`test_a_missing_directory_of_a_local_run_fails_the_audit`
