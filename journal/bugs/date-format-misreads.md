# A date format gave a wrong date, or refused a right one

**Status.** Fixed.

**Found by.** The independent `outside` test.

**Symptom.** `14-MAR-55` became 2055. `%H` with `%p` merged morning and evening, and day 366 of a common year was the next 1 January. Formats with an
accented or Korean literal, Oracle's nine fraction digits and SAP's empty date were refused.

**Cause.** `strptime` has a fixed pivot and accepts these formats. The cell was folded, and the format was not.

**Fix.** A two-digit year in the future is refused, and `min_years` selects the century. The other cases are refused or converted in `DateFormat`. A
run that an earlier release began keeps its rules.

**Cost.** One new key of the options file: without it, a bank could not keep its Oracle exports. A past year such as 25 for 1925 is still 2025 without
that key; a table of such dates nearly always has a refused year too.

**Test.** `tests/unit/data/test_strict_tables.py::test_date_format_gives_the_date_or_a_refusal`.
