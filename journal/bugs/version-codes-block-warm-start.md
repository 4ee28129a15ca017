# Version numbers were refused as dates

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** `17.4.1` was refused, and a warm start could not add the advised type. So were weeks and padded BINs.

**Cause.** The census took a shape for proof, and applied to earlier models' columns.

**Fix.** Ambiguous shapes need 20 days and two month names, padded numbers do not count, and a warm start inherits its model's rule.

**Cost.** Ambiguous dates with few different days stay text.

**Test.** `test_codes_that_resemble_dates_are_accepted`, `test_warm_start_accepts_the_texts_on_which_its_model_was_trained`.
