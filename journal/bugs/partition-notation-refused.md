# A partition name in another notation was refused

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** Parts under `period=20240301/` that store the date 2024-03-01 counted as a contradiction.

**Cause.** The texts were compared even if no null needed the directory's value.

**Fix.** Only a part with nulls in that column is compared. A list of accepted notations was rejected, because
`country=DE` can also hold `Germany`.

**Cost.** Such a column is read twice; not timed. Without nulls, a stored value wins as in 6bd944d. With nulls, another
notation is still refused.

**Test.** `tests/unit/data/test_reader_consistency.py::test_column_without_nulls_is_read_under_any_directory_notation`.
