# An INT96 ID had another unit in each part

**Status.** Fixed.

**Found by.** The independent `input-fixes` test, from reading.

**Symptom.** Parts with and without nanoseconds did not fit one Parquet output.

**Cause.** Each part chose its unit.

**Fix.** The whole table decides it.

**Cost.** None.

**Test.** `test_int96_id_has_one_unit_in_all_parts`.
