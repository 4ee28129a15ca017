# A byte-order mark, Ctrl-Z or NUL became part of a category

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The first row of an appended export, the last cell before Ctrl-Z, and cells padded with NUL got other
categories.

**Cause.** Only white space was stripped.

**Fix.** These three characters are stripped too, with the quotes that a byte-order mark hid from the CSV parser. Other
invisible characters get a profile warning.

**Cost.** A new run with such cells has another digest. The rule belongs to category version 3, so stored runs and
models keep their reading; the `cell_forms` fixtures of both releases test that.

**Test.** `tests/unit/data/test_equal_categories.py::test_padding_is_no_part_of_a_category`.
