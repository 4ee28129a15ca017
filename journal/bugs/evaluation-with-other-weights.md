# An evaluation accepted the training rows if their weights differed

**Status.** Fixed before any release.

**Symptom.** With `validation_fraction = 1`, an evaluation refuses the files that the model was trained on. If the job dropped `data.weight`, or a bank
recomputed its weights, it reported metrics on those rows without a message.

**Cause and fix.** The row fingerprint hashed every column but the last, the label. It now hashes only the inputs.

**Test.** `test_evaluation_recognizes_the_training_rows_with_other_weights`.
