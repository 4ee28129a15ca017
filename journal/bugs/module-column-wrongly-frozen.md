# A module's input gradient decided whether any column trains

**Status.** Fixed.

**Found by.** The independent `agent-fixes-2` test, before any release.

**Symptom.** A module that clamped its inputs under `no_grad` never learned a newly filled one-hot column: ROC AUC 0.650 instead of 0.799.
One with `weight.detach()` still activated random weights: 0.628 instead of 0.857.

**Cause.** The input gradient tells only whether an embedding or an earlier layer trains.

**Fix.** A column without an embedding, whose first layer is a module, is frozen if the module has parameters with an axis of the input
width, and none of them gets a gradient. A first version required only one such parameter, and the independent `late-data-fixes` test showed
that an autoencoder's unused decoder then hid the column. It remains a heuristic: a trainable layer that has that width by chance activates
the column, as in 0.3.0.

**Cost.** None.

**Test.** `test_column_stays_untrained_if_a_module_freezes_its_weights`.
