# A pandas period was read as its ordinal

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The day 2024-03-01 was the category `19783` from Parquet and `2024-03-01` from CSV.

**Cause.** Every extension type except UUID was reduced to its storage.

**Fix.** In a categorical column, periods become the text that pandas writes, and `arrow.bool8` becomes boolean. Weeks
and business days are refused with a remedy. A numeric column still gives the ordinal.

**Cost.** A new run with such cells has another digest. The rule belongs to category version 3, so stored runs and
models keep their reading; the `cell_forms` fixtures of both releases test that.

**Test.** `tests/unit/data/test_equal_categories.py::test_period_equals_the_text_of_pandas`.
