# Distinct codes that resemble one value share a category

**Status.** Open.

**Found by.** The independent `inputs` test. A [rerun](../rerun-of-the-finds.md) showed that only two of its nine pairs had been [fixed](codes-of-two-banks-merge.md).

**Symptom.** In a hashed column without a `type`, `aB3x` and `Ab3X`, `NA` and null, `CORP\nick` and `CORP\rick`, or `1-6` and `18 months` score alike without a message:
0.51 or 0.52, although one code of each pair has only fraud rows and the other none. The find's other three pairs split one value, and are
[cells with two readings](../../docs/data-files.md#cells-with-two-readings).

**Cause.** Each cell's type is inferred, and these rules exist because exports write one value in those ways.

**Attempts.** None beyond [the earlier ones](remaining-category-notations.md). By reasoning, the comparison of spellings that refuses `007` beside `7` would here refuse
ordinary tables, such as merchant names in two letter cases, or one bank's `NA` beside another's empty cells.

**Workaround.** List the values. `type = "text"` separates the last two pairs, and `case_sensitive = true` the first.

**Test.** `test_codes_that_resemble_one_value_are_distinct_or_refused` in `tests/unit/data/test_equal_categories.py` is expected to fail.
