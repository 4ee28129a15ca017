# A dictionary-encoded duration was another category than the plain one

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After pandas' `astype("category")` on a `Timedelta` column, scores were 0.02 off without an error.

**Cause.** Parquet has no duration type. Arrow restores it from the stored Arrow schema, but not for a dictionary, which
it reads as `int64`.

**Fix.** The reader takes the type from the stored schema. Models of category versions 1 and 2 keep their scores.

**Cost.** New runs on such a column have another digest. Category version 3 is not released yet, so
the rule joins it: a model that 0.2.0.dev1 or dev2 trained on such a column must be trained again.

**Test.** `tests/unit/data/test_equal_categories.py::test_dictionary_encoded_duration_equals_the_plain_one`
