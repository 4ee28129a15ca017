# A model with tied weights did not load

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `load_state_dict` reported missing keys for a module that uses one layer twice.

**Cause.** The file had only a parameter's first name.

**Fix.** It has a copy under each further name, listed in `tied_tensors`. Reading compares and removes the copies, so
digests are unchanged.

**Cost.** The copies' size. Files of earlier releases still need `strict=False`.

**Test.** `tests/unit/nn/test_torch_modules.py::test_file_with_tied_weights_loads_in_pytorch`.
