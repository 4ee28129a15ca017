# A captured graph keeps the probe's mean, or drops a branch

**Status.** Fixed.

**Found by.** The independent test of captured modules.

**Symptom.** A module that centers on its first batch trained with the mean of the 16 probe rows. A running maximum was frozen.
A branch inside `try`, or on `len(x) == 1`, was dropped.

**Cause.** The module and its graph were compared after the same first batch, and only on small inputs.

**Fix.** A second module gets a first batch with features up to 8,192, and must equal the graph on small and large inputs.

**Cost.** A counter that stops within its first few calls is still captured at its final value.

**Test.** `tests/unit/nn/test_module_capture.py::test_construct_that_no_probe_activates_is_refused`
