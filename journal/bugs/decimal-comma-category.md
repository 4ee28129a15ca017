# Decimal-comma categories depended on the other rows

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `5411,0` in a semicolon file whose numeric columns held only integers was hashed as text, and 568 of 600
scores changed.

**Cause.** A file without a fraction in a numeric column counted as having decimal points.

**Fix.** Such a file's mark is unknown. In a hashed column `5411,0` is then the integer, and `1,20` is refused with its
row and a remedy. Taking the mark from the categorical cells was rejected as a guess: `1,20` can be a list. See also
[the rule for `3,7`](comma-text-depends-on-other-rows.md).

**Cost.** A new run with such cells has another digest. The rule belongs to category version 3, so stored runs and
models keep their reading.

**Test.** `tests/unit/data/test_equal_categories.py::test_clear_decimal_comma_needs_no_fraction_in_a_numeric_column` and
`::test_ambiguous_comma_is_refused_and_the_remedy_works`.
