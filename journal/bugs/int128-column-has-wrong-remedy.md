# The refusal of a Polars `Int128` column had a wrong remedy

**Status.** Fixed.

**Found by.** The independent test of the fixes to tables.

**Symptom.** A file with such a column, also an undeclared one, was refused with the advice to give a complete file.

**Cause.** Polars embeds an Arrow schema with an integer of 128 bits. The Arrow format has no such type, so PyArrow cannot open even the footer.

**Fix.** The error says to drop or cast the column. Reading the file without its embedded schema was rejected by reasoning: the other columns would lose their durations and time zones in silence.

**Test.** `test_refusal_of_an_int128_column_has_its_remedy`.
