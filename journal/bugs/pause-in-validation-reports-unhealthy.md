# A short pause in a long validation made `/health` return 503

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A worker paused for 4.8 s, 62 s into a validation that then committed. Three nodes returned 503.

**Cause.** The wait was counted from the last commit, so it included the running time of the validation.

**Fix.** `stalled_since` excludes the validating time since the last commit or failed attempt.

**Cost.** A worker learns of failures only after the third, so until then it also excludes the time of failed attempts.

**Test.** `tests/simulation/test_retry_status.py::test_short_pause_in_a_long_validation_is_healthy`
