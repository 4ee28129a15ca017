# Distinct codes of two banks become one category

**Status.** Open.

**Found by.** The independent `inputs` test.

**Symptom.** In a hashed column without a `type`, one bank's `007` and another's `7` score alike, as do `F` and `N`. `10 EUR` is another category than
`10`.

**Cause.** Each cell's type is inferred, and no bank sees the other's spelling.

**Fix.** None. [The decision](../strict-tables.md#what-was-not-fixed) has the options. `type = "text"` and `case_sensitive` keep most such codes
apart.

**Cost.** None.

**Test.** `tests/unit/data/test_strict_tables.py::test_distinct_codes_of_two_banks_are_distinct_categories`, expected to fail.
