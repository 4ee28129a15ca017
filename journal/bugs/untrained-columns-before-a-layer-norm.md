# A model of 0.1.0 does not show its untrained columns before a `layer_norm`

**Status.** Open. No fix from the model file is possible.

**Found by.** A reading of the manual of 0c1e8b0, which stated it as a limit.

**Symptom.** A column that was null throughout training moves the scores. `predict`, `export` and a warm start warn of it.

**Cause.** Release 0.1.0 did not record such columns. They are recognized by their unchanged weights, but a `layer_norm` turns an input of 0 into another
value, so their weights train too.

**Why no fix is possible.** A `layer_norm` removes each row's mean. So the unstandardized rows `(a, b, null)` and `(a + c, b + c, c)` train one model, for any
integer `c` per row. On 2,000 such rows, 200 steps of `reference` in 2c5c32f wrote two model files with equal bytes. For the first table, the third column must be ignored.
For the second, ignoring it gives wrong scores. No function of the file can do both.

This counterexample does not cover a one-hot column, which has no unchanged weight either. A guess from similar weights was not tried, because a wrong one would change a
correct model's scores. The remedy stays to set the column to null, or to train a new model.

The same holds for notations that an old model takes as different categories. The file has each bucket's weights, but no text. A table with `5411.` and one with another text of that bucket train equal files.
Scoring `5411` with that bucket is right for the first, and wrong for the second. Any repair would also change scores that a stored model must keep.

**Test.** `test_untrained_columns_of_release_0_1_0_are_found_before_a_layer_norm`, which is expected to fail, and
`test_null_and_populated_column_can_train_equal_weights_before_a_layer_norm`.
