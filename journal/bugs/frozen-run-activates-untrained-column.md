# A frozen warm start activated a column's random weights

**Status.** Fixed.

**Found by.** The independent `models` test.

**Symptom.** A column that had been null, and was filled in a run with `freeze_silo`, moved scores by up to 0.61. ROC AUC fell from 0.847 to
0.823.

**Cause.** A column left `untrained_columns` once it had values, whether or not its weights could train.

**Fix.** It stays there if the first layer with weights is frozen, and `predict` names it. A warm start that is released at step 0 still
activates it, like any column that has had few steps. Its metrics are those of that model.

**Cost.** None.

**Test.** `test_column_without_values_stays_null_until_its_weights_train`.
