# A masked float32 expert was refused as coupling rows

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A module with `hidden[mask] = silu(expert(x[mask]).float())` was refused, also by `predict` of a model of 6bd944d.

**Cause.** The probe replaces the other rows and required 1e-9, on the assumption that the tested rows keep their indexes. A mask moves them within
the float32 kernel, whose last bit depends on the index.

**Fix.** A difference up to 2e-6 passes if the module computes a float32 tensor and the tested rows' outputs have no gradient with respect to
the other rows. The wider tolerance alone would accept a weak coupling behind a gate that starts at zero.

**Cost.** The probe misses a coupling that is below 2e-6, has no gradient, and is in a module with a float32 tensor.

**Test.** The `Float32Expert` case of `tests/unit/nn/test_torch_modules.py::test_module_with_a_float32_function_is_accepted_with_any_seed`. The
`WeakFloat32Coupling` and `WeakDetachedCoupling` cases of `test_problem_that_the_initial_outputs_hide_is_refused` guard the two conditions.
