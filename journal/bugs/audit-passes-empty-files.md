# `audit` passed when every chain and head was an empty file

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** It checked 0 records and 130 fingerprints, and passed.

**Cause.** The [fix for missing chains](audit-missing-chain.md) looked only at whether the files exist.

**Fix.** A stopped node with fingerprints and no record is a finding.

**Cost.** A run that stopped during its setup fails the audit too.

**Test.** `tests/unit/cli/test_evidence.py::test_empty_chains_and_heads_fail_the_audit`
