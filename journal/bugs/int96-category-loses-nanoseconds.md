# An INT96 category lost its nanoseconds

**Status.** Fixed.

**Found by.** The independent `clients` test.

**Symptom.** The category or split key differed from that of its CSV export.

**Cause.** INT96 was read in microseconds.

**Fix.** New runs read the nanoseconds, as ID columns do.

**Cost.** Two more passes over such a column, not timed.

**Test.** `test_int96_time_with_nanoseconds_is_the_category_and_key_of_its_text`.
