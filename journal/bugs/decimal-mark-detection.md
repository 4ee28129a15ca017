# The decimal mark was misdetected

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `1.500` after U+2212 or before a no-break space was read as 1.5, although it is ambiguous. A first
`"1500,5"` after 2 MiB of a comma-separated file was refused.

**Cause.** The detection matched fewer signs and spaces than the parser accepts, and stopped after one block if commas
separate the cells.

**Fix.** It matches the same texts, and stops early only if the file has no quote.

**Cost.** A comma-separated file without a fraction in its first block is searched for quotes, and parsed once more if
it has any; not measured.

**Test.** `tests/unit/data/test_reader_consistency.py::test_ambiguous_number_is_refused_with_any_sign_or_space` and
`::test_late_decimal_comma_is_found`.
