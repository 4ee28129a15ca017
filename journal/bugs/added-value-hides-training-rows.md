# An added value let an evaluation use the rows of training

**Status.** Fixed before its release.

**Symptom.** With `validation_fraction = 1` and a listed column that had gained a value, an evaluation accepted the model's training files.

**Cause.** The row fingerprint covered the category indexes, which an added value changes.

**Fix.** From setup version 6 it omits listed columns, unless the job has no other input. Refusing added values in an
evaluation would have missed the files of an ancestor with fewer values.

**Test.** `tests/unit/training/test_continuation.py::test_added_value_does_not_hide_the_rows_of_training_from_an_evaluation`
