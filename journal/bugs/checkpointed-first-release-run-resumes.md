# A 2c5c32f run with activation checkpointing resumed

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The released model mixed wrong and right gradients, and `verify` failed.

**Cause.** 2c5c32f stored no module fingerprint, and a coordinator without one adopted the current one.

**Fix.** Without a stored fingerprint, a run of setup version 1 or 2 is refused if the gradients of model format 2 give another fingerprint.
This covers parameters in a plain list too.

**Cost.** One more probe when the file is missing.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_run_without_a_fingerprint_is_refused_if_its_gradients_were_wrong`.
