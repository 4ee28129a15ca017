# Dates in an unlisted notation were hashed as text

**Status.** Fixed.

**Found by.** The independent `outside` and `inputs` tests.

**Symptom.** `2024年3月1日` or `2024. 3. 1.` scored as an unknown category, and trained a separate one. A key ignored a wrong date format, and one
placeholder disabled its check for dates.

**Cause.** A list of notations recognized dates, and a column of dates accepted any text. The key's check needed all of the first 1,000 cells to
match.

**Fix.** A column that was trained on only dates, or only durations, refuses every other form in validation, `predict` and ONNX. In training, [a
census](../strict-tables.md#dates) of each hashed column and of the key refuses a column of date-like texts. A key must have its date format. A run
that an earlier release began keeps its rules.

**Cost.** `predict` now refuses a word like `unknown` in such a column.

**Test.** `tests/unit/data/test_strict_tables.py::test_column_of_dates_in_an_unknown_notation_is_refused`, `::test_key_must_have_its_date_format` and
`tests/unit/data/test_cell_forms.py::test_scoring_refuses_the_forms_that_conflict_with_training`.
