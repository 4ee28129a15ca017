# The label could be declared as an input

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `numeric = ["is_fraud "]` beside `label = "is_fraud"` gave a ROC AUC of 1.0 on random labels.

**Cause.** The job compared its names exactly, but the reader matches them without surrounding spaces.

**Fix.** The job compares them as the reader does. Names that differ in case were already matched to different columns.

**Cost.** Such a job, and a model that was trained with it, are refused.

**Test.** `tests/unit/data/test_unusual_cells.py::test_column_cannot_be_declared_twice_with_other_spaces`.
