# PostgreSQL's booleans were unlisted categories

**Status.** Fixed by [category version 4](../category-version-4.md), which reads `t` as true. Earlier runs and models warn, or keep the refusal below.

**Found by.** An independent test.

**Symptom.** With `values = ["true", "false"]`, `predict` gave 0.16 for both `t` and `f`, in place of 0.83 and 0.03,
without a warning.

**Cause.** Numeric columns read `t`, `yes` and `Y` as true, but the search for misspelled listed values knew only
`true`.

**Fix.** From setup version 5, a list with `true` or `false`, or with only 0 and 1, refuses those words unless it has
them, also in ONNX. An earlier run may have trained on such cells, so it keeps its rule and resumes. A hashed column has
no list that shows a boolean, and reading `t` as `true` there would change the digest of jobs with one-letter codes.
An independent test found the reverse case, `true` beside a listed `t` and `f`, and another
a list of only `Y`. Both are now refused too.

**Cost.** A new run is refused if `N` means "not applicable" beside 0 and 1, until the job lists it.

**Test.** `tests/unit/data/test_equal_categories.py::test_unlisted_boolean_word_is_refused_in_a_boolean_column`.
`test_regional_spelling_is_the_same_category_or_refused` covers hashed columns.
