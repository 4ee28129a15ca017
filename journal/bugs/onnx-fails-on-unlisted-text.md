# ONNX failed on ordinary unlisted non-Latin text

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** An unlisted Greek, Thai or Japanese text failed the call as resembling a listed value.

**Cause.** A wildcard for compatibility forms matched any non-ASCII character, and the final sigma counted as such a
form.

**Fix.** Padding and each non-ASCII position match only the characters that fold to them. ASCII positions keep the
wildcard, because each would need about 30 alternatives.

**Cost.** Longer patterns for non-Latin lists; not timed. A text with a compatibility form that is a subsequence of a
listed value still fails.

**Test.** `tests/cluster/compatibility/test_legacy_onnx_categories.py::test_unlisted_non_latin_text_fails_only_if_predict_refuses_it`.
