# A module with a float32 function was refused as coupling rows

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A per-row module with a float32 sigmoid was refused on 29 of 30 seeds, also with runs and models of 6bd944d, which refused
it on 23. The verdict depended on the processor.

**Cause.** The probe required a row's outputs to agree within 1e-9 in batches of different sizes. A float32 result's last bit can
depend on the element's index, presumably because PyTorch's vector and scalar kernels differ.

**Fix.** That comparison allows 2e-6. Alone, this would accept a weak coupling behind a gate that starts at zero. So the probe also replaces
the other rows while the tested ones keep their indexes, and still requires 1e-9 there.

**Cost.** Twelve more calls of 16 rows per probe. A module that routes rows by their values into a float32 function was [still refused](masked-float32-module-refused.md).

**Test.** `tests/unit/nn/test_torch_modules.py::test_module_with_a_float32_function_is_accepted_with_any_seed`, and the `WeakRowCoupling` case of
`test_problem_that_the_initial_outputs_hide_is_refused`.
