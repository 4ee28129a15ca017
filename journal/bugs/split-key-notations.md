# Two exports of one split key hold out different rows

**Status.** Fixed.

**Found by.** The independent test of the hash holdout.

**Symptom.** 12 of 19 notations of a key changed about 80% of the held-out rows, without a message. A warm start on such an export validated
on trained rows, and two banks put one card on both sides. A placeholder key in half of the rows held out 11% or 61% instead of 20%.

**Cause.** A key had a category's canonical text, which keeps `4111 1111`, `0012-3456` and `0xAB` apart from the plain forms. A cell that a
category refuses, such as `1,234` or `31.03.2024`, was hashed as spelled, and so was a rounded number.

**Fix.** Two keys that become equal only share a side of the split, so the hash drops separators and prefixes. Rounded keys are refused. So is a column
that starts with only regional dates; refusing single cells would refuse sort codes. A placeholder gets a warning.

**Cost.** A 16-digit number whose last digit a spreadsheet has set to 0 is a valid other key.

**Test.** `tests/unit/data/test_holdout.py::test_separators_and_prefixes_do_not_change_a_key`, `test_rounded_key_is_refused`,
`test_regional_date_key_needs_a_date_format`, `test_placeholder_key_is_named`
