# A frozen warm start activated a column's random weights

**Status.** Fixed for frozen weights. Open for a release of step 0.

**Found by.** The independent `models` test.

**Symptom.** A column that had been null, and was filled in a run with `freeze_silo`, moved scores by up to 0.61. ROC AUC fell from 0.847 to
0.823.

**Cause.** A column left `untrained_columns` once it had values, whether or not its weights could train.

**Fix.** It stays there if the first layer with weights is frozen, and `predict` names it. A warm start that is released at step 0 still
activates it, like any column that has had few steps. Its metrics are those of that model.

**What remains.** That model has the earlier model's digest, and other scores for the column's values. The setup cannot know that the run will end at step 0, and the silos prepare their
tables once. Keeping the earlier list only in the model file would leave it with another model's metrics. A fix must also clear the column in a validation of step 0, in every
executor process and both references. It was not attempted. `training.steps = 0` is not affected.

**Cost.** None.

**Test.** `test_column_without_values_stays_null_until_its_weights_train`. `test_column_without_values_stays_null_in_a_release_of_step_0` is expected to fail.
