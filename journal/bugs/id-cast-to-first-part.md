# `predict` changed IDs in later part files

**Status.** Fixed before its release.

**Symptom.** If the first part file stored the ID column as integers, a later part's `007` became `7`. After float32,
123456789 became 123456792. CSV output also wrote a whole float as `1.2345678901e+10`, and did not escape a formula in a
fixed-size binary column.

**Cause.** Every batch was cast to the first batch's schema, and Arrow's safe casts allow these changes.

**Fix.** CSV output formats each batch by its own type. Parquet output accepts only casts that keep the value.

**Test.** `tests/unit/inference/test_id_columns.py::test_part_file_with_another_type_changes_no_id`
