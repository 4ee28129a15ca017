# The ONNX graph of a module failed on one row or on zero rows

**Status.** Fixed.

**Found by.** An independent test found the first case. The second showed while its modules were rerun.

**Symptom.** The export of a module that ends in a bare `squeeze()` was refused, although 6bd944d exported it. For zero rows, the graphs of 11 of 103
modules failed in ONNX Runtime 1.20, as 6bd944d's did. Five of them, such as an LSTM, ended the process with SIGABRT or SIGFPE.

**Cause.** The trace has two rows. With one row, `Squeeze` removes the row axis too. With zero rows, a `Reshape` cannot infer an axis, and some
kernels crash.

**Fix.** The graph appends two fixed rows to the module's inputs and drops their outputs, which is exact for a per-row module. Reshaping only the
outputs was rejected, because a later `Gemm` in the module needs the row axis too.

**Cost.** Each call computes two more rows in the module.

**Test.** `tests/unit/nn/test_torch_modules.py::test_onnx_export_scores_any_row_count`.
