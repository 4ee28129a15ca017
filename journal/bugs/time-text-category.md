# Times and durations as text differed from their typed values

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `10:30`, `0 days 00:01:00` and `2024-03-01T10:30:00,000Z` were other categories than the same values in
Parquet.

**Cause.** The canonical text knew none of these notations.

**Fix.** `normalize_cell` adds them. `normalize_category` is unchanged, because callers pass its result to ONNX files
that are already exported. `00:01:00` stays a time of day; reading it as a duration would be a guess. The ONNX graph
rewrites short times and whole days itself, so that callers who pass `10:30` or `30 days` get no new failure.

**Cost.** A new run with such cells has another digest. The rule belongs to category version 3, so stored runs and
models keep their reading; the `cell_forms` fixtures of both releases test that.

**Test.** `tests/unit/data/test_equal_categories.py::test_time_text_equals_its_typed_value`.
