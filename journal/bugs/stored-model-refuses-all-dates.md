# A stored model with dates and times scored neither

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** `predict` and ONNX refused the training file.

**Cause.** `find_conflicts` was strict by default.

**Fix.** Every caller passes the model's rule.

**Cost.** None.

**Test.** `test_column_of_dates_and_times_is_scored`.
