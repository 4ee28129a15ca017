# A column without training values moved scores

**Status.** Fixed for new runs. A model of 0.1.0 stored no record, and its weights do not show it in these cases. So `predict`,
`export` and a warm start warn for every such model with a categorical or unstandardized column. A narrower warning would miss
warm starts, which the file does not record.

**Found by.** A reading of the journal, which listed these cases as limits.

**Symptom.** Later values of a categorical or unstandardized column that was null in training went through random
weights: always in validation, and in `predict` with Adam's decay, a first `layer_norm` or `torch` layer, or a warm
start with another seed.

**Cause.** The banks shared no counts for such columns, so `predict` guessed from the weights.

**Fix.** From setup version 3, each bank adds a flag per column to the setup sum, and the servers reduce it to one bit
on shares. Releasing the count would tell a bank how many others fill the column. The model file stores
`untrained_columns`, and validation, `predict` and ONNX replace their values with null before the first layer. Zeroing
weights cannot do that under `layer_norm`, and would change digests. A warm start lists the columns that neither its
file nor its own data trained.

**Cost.** The banks learn one bit per column at the setup, which the released weights already showed. One more
truncation in the setup, not timed. Metrics change if a validation file has values of such a column, and early stopping
with them.

**Test.** `tests/unit/inference/test_untrained_columns.py::test_untrained_columns_are_ignored_whatever_their_weights` and
`test_untrained_columns_do_not_move_the_validation_metrics`.
`test_model_of_release_0_1_0_gets_a_warning_about_untrained_columns` covers the warning.
