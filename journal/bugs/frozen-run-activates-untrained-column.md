# A frozen warm start activated a column's random weights

**Status.** Fixed.

**Found by.** The independent `models` test.

**Symptom.** A column that had been null, and was filled in a run with `freeze_silo`, moved scores by up to 0.61. ROC AUC fell from 0.847 to
0.823.

**Cause.** A column left `untrained_columns` once it had values, whether or not its weights could train.

**Fix.** It stays there if the first layer with weights is frozen, and `predict` names it.

**Step 0.** A [further case](../models-elsewhere.md): a warm start that was released at step 0 had the earlier model's digest, and other scores for the column's values.
Its validation loss was 0.616 instead of 0.557. The setup cannot know that the run will end there, and the silos prepare their tables once.

The setup now also lists the `activated_columns`. The model of step 0 keeps them in `untrained_columns`, and a validation of step 0 clears them in each chunk, in the executors and both references.
A bank's own metrics clear the model file's columns. A run that resumes trains them as before. Keeping the earlier list only in the model file would have left it with another model's metrics.

**Cost.** None.

**Tests.** `test_column_without_values_stays_null_until_its_weights_train`, `test_column_without_values_stays_null_in_a_release_of_step_0` and
`test_populated_columns_are_null_in_the_metrics_of_step_0_and_train_afterwards`.
