# Starting a later verification erased a signed `failed`

**Found by.** The independent `access` test.

**Symptom.** A run failed its verification at step 20. The banks started and stopped another at step 40, and the audit at step 60 passed.

**Cause.** `incomplete` replaced a `failed` of another head, and further steps then outdated it. `verify --distributed` and agents deleted the file
before any replay.

**Fix.** One function stores results, and only a verdict replaces a `failed`. Every verdict is also kept under `verification/verdicts/`. [The
decision](../stored-verdicts.md) has the options.

**Cost.** One more small file per verdict.

**Test.** `tests/unit/verification/test_stored_results.py`.
