# `min_years` changed a stored model's scores

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** The printed remedy changed 901 of 2,000 scores.

**Cause.** The century ignored the model's version.

**Fix.** An earlier model keeps 1969 to 2068, and refuses a cell that `min_years` would move.

**Cost.** Such a model cannot use `min_years`.

**Test.** `test_two_digit_year_keeps_its_century`.
