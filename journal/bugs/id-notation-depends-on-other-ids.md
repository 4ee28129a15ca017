# `predict` wrote an ID in a notation that depended on other rows

**Status.** Fixed.

**Found by.** The independent `leads` and `inputs` tests.

**Symptom.** One NaN gave a batch's float IDs an exponent in CSV. A UUID column was refused, and a time out of range became an error text.

**Cause.** The writer cast a whole batch to integers or not at all, and converted no extension type.

**Fix.** Each cell is converted by itself, and NaN is empty. UUIDs get hyphens, and a time out of range is refused.

**Cost.** None measured.

**Test.** `tests/unit/data/test_strict_tables.py::test_id_has_a_notation_that_depends_on_no_other_id`.
