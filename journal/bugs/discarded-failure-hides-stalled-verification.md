# A `failed` that a rewind had discarded hid a stalled verification

**Found by.** A lead of the independent `result-fixes` test.

**Symptom.** `audit` passed although a verification had begun and not ended.

**Cause.** The `failed` blocked the later `incomplete`, and `audit` ignored the `failed`. A bank has no chain with which to tell that it is discarded.

**Fix.** The bank keeps the `incomplete` in `incomplete.json`, and `audit` uses it if the `failed` is discarded.

**Cost.** One more field in the evidence.

**Test.** `test_discarded_failure_does_not_hide_a_stalled_verification`.
