# A module's input gradient decided whether any column trains

**Status.** Fixed.

**Found by.** The independent `agent-fixes-2` test, before any release.

**Symptom.** A module that clamped its inputs under `no_grad` never learned a newly filled one-hot column: ROC AUC 0.650 instead of 0.799.
One with `weight.detach()` still activated random weights: 0.628 instead of 0.857.

**Cause.** The input gradient tells only whether an embedding or an earlier layer trains.

**Fix.** A column without an embedding, whose first layer is a module, is frozen if a parameter without a gradient has an axis of the input
width. That is a heuristic: an unrelated frozen parameter of that size keeps the column null, which `predict` names.

**Cost.** None.

**Test.** `test_column_stays_untrained_if_a_module_freezes_its_weights`.
