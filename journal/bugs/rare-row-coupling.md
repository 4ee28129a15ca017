# A row coupling that only rare values activate trains without a message

**Status.** Fixed.

**Found by.** The independent test of captured modules.

**Symptom.** 12 of 16 modules such as `torch.where(x == 0, x.roll(1, 0), x)` were accepted, although their
result depends on which silo holds a row.

**Cause.** Only operators that remove the row axis were found by structure. The others needed a probe that activates them.

**Fix.** Each operator runs on 300 random rows and on 7 of them in another order. Its result is then replaced with new
random values, so no mask before or after it can hide it. A list of operators with a `dim` argument was rejected by reading: it
misses padding, normalization and `x / len(x)`.

**Cost.** Operators on merged or masked rows have no row axis to compare, so they are checked together, on large inputs.

**Test.** `tests/unit/nn/test_module_capture.py::test_row_coupling_that_only_rare_inputs_activate_is_refused`
