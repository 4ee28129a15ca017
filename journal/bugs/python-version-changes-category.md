# The Python version changed a category

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `2024-01-10 24:00:00` gave other digests and scores on Python 3.14 than on 3.11.

**Cause.** `datetime.fromisoformat` decided what a timestamp is, and accepts hour 24 since 3.14. NFC likewise follows
the interpreter's Unicode version.

**Fix.** The fields are parsed explicitly. Category version 2 is fixed at the behaviour of 3.11, and version 3 reads
hour 24 as the next day. NFC leaves alone the characters added in Unicode 15 to 18, and the test fails on an interpreter
that has more.

**Cost.** A run that 6bd944d began with such cells on a newer Python does not resume, and its model gets the scores of
3.11.

**Test.** `tests/unit/data/test_equal_categories.py::test_canonical_text_is_that_of_python_3_11`, which needs a newer Python
to fail, and `::test_time_text_equals_its_typed_value`.
