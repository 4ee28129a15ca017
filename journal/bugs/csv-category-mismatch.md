# Three rare CSV forms gave another category than Parquet

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** R's bare `NA` for null was scored as the listed value `NA`. A quoted cell with a space and inner quotes was
unquoted twice. With one input column after an unnamed index, a tab-separated file's whole lines were hashed.

**Cause.** Arrow does not report whether a cell was quoted. The comma won a tie between delimiters, because names match
without surrounding white space.

**Fix.** If a search of the file finds a candidate, the column's raw cells are examined. A bare listed null text beside
quoted values is refused; without them it is the listed value, as pandas writes it. A header of one cell with a tab
loses the tie.

**Cost.** A search of the file for each column that lists a null text or has inner quotes, and a pass in Python if that
finds a candidate; not measured. The two quoting rules belong to category version 3.

**Test.** `tests/unit/data/test_reader_consistency.py::test_unnamed_index_before_the_only_column_is_another_column` and the
tests after it.
