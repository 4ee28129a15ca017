# ONNX marked a module's NaN as valid

**Status.** Fixed.

**Found by.** The independent `leads` test.

**Symptom.** A row 8 standard deviations below the mean gave `log(x + 6)` a NaN, with `is_valid` true.

**Cause.** `is_valid` followed from the inputs alone.

**Fix.** With a module, a logit that is not finite also makes its row invalid. `predict` refuses that row.

**Cost.** A module's ONNX file changes, so its evidence must be written again.

**Test.** `test_row_for_which_a_module_gives_nan_is_invalid_in_onnx`.
