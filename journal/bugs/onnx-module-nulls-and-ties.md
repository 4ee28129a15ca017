# ONNX gives wrong scores for a module on rows with nulls or ties

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** `atan2` of two nulls and attention with every key masked gave NaN. `atan2` of one null and `topk` of equal inputs moved scores by up to 0.04.

**Cause.** PyTorch's exporter omits those cases of `atan2` and attention, and ONNX orders ties differently. The export's check had no zeros or ties.

**Fix.** `atan2` and attention have their own conversions. A quarter of the checked rows have nulls, and a quarter have ties.

**Cost.** A module whose scores depend on the order of ties in `topk` is refused, because PyTorch does not define that order.

**Test.** `tests/unit/nn/test_onnx_operators.py::test_rows_with_nulls_and_ties_are_within_the_tolerance` and `test_module_that_differs_only_on_ties_is_refused`.
