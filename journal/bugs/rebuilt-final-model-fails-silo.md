# A running silo failed after it had rebuilt the final model

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** It exited with "a server ended the run without a model".

**Cause.** The new rebuild cleared the silo's record of the end, and restored it only for the next record, not the
current one.

**Fix.** It is restored for both.

**Cost.** None.

**Test.** `tests/cluster/faults/test_combined_faults.py::test_running_silo_finishes_after_rebuilding_its_model`
