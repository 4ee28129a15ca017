# A pandas period in a numeric column gave its ordinal

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** The year 2024 was read as 54, whereas a CSV file gives 2024.

**Cause.** Extension types were decoded only in categorical columns.

**Fix.** Category version 3 decodes them in every column, so a year is its number and other periods are refused as in
CSV. Jobs without categorical columns now keep their category version too, so stored runs, models and warm starts keep
the ordinal.

**Cost.** A silo scans invalid data up to three times, and the data of an earlier release's run once per version, also
without categorical columns.

**Test.** `tests/cluster/compatibility/test_stored_inputs.py::test_only_an_earlier_run_reads_a_numeric_period_as_its_ordinal`.
