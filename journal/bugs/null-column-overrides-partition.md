# An all-null column overrode its partition value

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Parts under `channel=web/` that also stored a null `channel` were scored as null.

**Cause.** A stored column always won, and was never compared with its directory.

**Fix.** The directory supplies the nulls, and a stored value that contradicts it in a part with nulls is refused.
A more precise time under
`time=2024-03/` is no contradiction.

**Cost.** Runs and models of earlier releases keep those nulls; see [the regression](partition-name-changes-old-scores.md).

**Test.** `tests/unit/data/test_reader_consistency.py::test_directory_supplies_the_nulls_of_a_stored_column` and
`::test_stored_value_that_contradicts_its_directory_is_refused`.
