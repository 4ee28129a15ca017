# A float64 export did not load in older versions of ONNX Runtime

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Exported beside ONNX Runtime 1.32, a module with SiLU, attention or `cos` failed to load in 1.20 to 1.23. The float32
exports of 6bd944d ran there.

**Cause.** The export chose float64 if the installed runtime loaded the graph. Old versions have no float64 `Cos`, and their default
optimizations fuse float64 nodes into QuickGelu and FusedMatMul, which they have only in float32.

**Fix.** Every float64 value of a module passes through a `Reshape` to its own shape, so no two traced nodes are adjacent and no fusion
matches. Rewriting only the two known patterns was rejected, because each version has other fusions. `Cos` and `Tan` are written with `Sin`.
A fixed list, taken from the kernel registry of 1.20, decides on the fallback to float32. 103 modules exported beside 1.32 gave the scores of
`predict` for 1, 2 and 200 rows in 1.20.0, 1.21.1, 1.22.0, 1.23.2, 1.24.4, 1.26.0, 1.28.0, 1.30.0 and 1.32.0.

**Cost.** A two-layer transformer takes 32 ms instead of 22 ms for 4,096 rows on one thread. Networks with one GELU or SiLU layer take as long as before.

**Test.** `tests/unit/nn/test_torch_modules.py::test_optimized_float64_graph_has_no_operator_that_needs_a_new_runtime` and
`test_operator_without_a_float64_kernel_in_old_runtimes_is_rewritten_in_a_loop`. They inspect the graph, because only one runtime is installed.
