# Training to the same step after a rewind left no copy of the earlier model

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The runbook promises such a copy.

**Cause.** Only a model of a later step was kept.

**Fix.** One of the same step is kept if another export wrote it.

**Cost.** None.

**Test.** `tests/cluster/faults/test_combined_faults.py::test_model_of_the_same_step_is_kept_after_a_rewind`
