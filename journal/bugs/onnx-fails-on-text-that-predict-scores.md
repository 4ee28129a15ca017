# ONNX fails on some texts that `predict` scores

**Status.** Fixed. Under [category version 4](../category-version-4.md), the graph folds text. An earlier model's graph marks only that row.

**Found by.** An independent test.

**Symptom.** With "." among the listed values, a null failed the call. So does "5999." beside listed numbers, or "Groß"
beside "Grosshandel".

**Cause.** "." folds to the empty text, which is null. ONNX can neither fold nor normalize a text, so the graph matches
patterns that cover every misspelling and a few other texts.

**Fix.** Null is exempt, as in `predict`. Exact patterns need about 30 alternatives per character, and narrower ones
would score a misspelled value that `predict` refuses.

**Cost.** One more match of the unlisted texts.

**Test.** `tests/cluster/compatibility/test_legacy_onnx_categories.py::test_null_does_not_resemble_a_listed_value_of_points`.
`test_unlisted_text_that_predict_scores_does_not_fail` covers the unlisted texts.
