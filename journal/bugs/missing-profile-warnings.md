# Valid cells that are probably wrong got no warning

**Status.** Fixed.

**Found by.** A review of the release with made-up input cases.

**Symptom.** 99% fraud labels and a validation file of training rows each raised a metric in silence. Identifiers
rounded to `4.12346E+14` became one category, and a code like 99999999 flattened its column.

**Cause.** The profile did not look for them.

**Fix.** Each is a warning, because the cells are valid and can be meant. [The thresholds and their error
rates](../column-profiles.md) were measured for an unreleased version, whose code this is. Comparing digests
finds only an exact copy, so a silo with a validation file also keeps each table's 65,536 smallest row hashes.

**Cost.** That version measured 1.1 to 1.6 times the scan's CPU time for text columns and small tables, before
optimizations that are not included here; not measured again.

**Test.** `tests/unit/cli/test_profile.py::test_code_for_a_missing_number_is_named`,
`::test_validation_file_that_repeats_training_rows_is_named` and the cases above them.
