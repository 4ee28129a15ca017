# Text like `3,0` depended on the other rows

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** In a TSV file, a row scored 0.942 if another row's amount had a fraction, and otherwise 0.174. `3,7` was
then refused.

**Cause.** `3,0` was text under a decimal point, and a number under an unknown mark.

**Fix.** In a hashed column, the shortest form of a number with a decimal comma is that number in every file and in
ONNX. No two such texts merge. Longer forms like `3,10` are refused under an unknown mark. Rejected: refusing `3,0` too,
which refuses ordinary files, and converting every form, which merges `3,1` with `3,10`.

**Cost.** A new run with such cells has another digest, and `3,7` shares the category of `3.7`. Stored runs and models
keep their rules. The graph has more nodes per hashed column; not timed.

**Test.** `tests/unit/data/test_equal_categories.py::test_comma_text_does_not_depend_on_the_numeric_cells`.
