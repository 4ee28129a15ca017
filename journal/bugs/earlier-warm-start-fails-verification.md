# A correct warm start of 0.2.0 failed its verification

**Status.** Fixed.

**Found by.** The independent `agent-fixes` test, before any release.

**Symptom.** Every bank signed `failed`, because the fingerprint of the rows differed.

**Cause.** The [unordered fingerprint](evaluation-of-reordered-rows.md) made the replay compare a list that 0.2.0 did not store.

**Fix.** Only runs with that fingerprint compare the list.

**Cost.** None.

**Test.** `test_earlier_fingerprints_are_compared_if_the_file_has_them`.
