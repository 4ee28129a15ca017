# `release_step` halted a private job that stopped early

**Status.** Fixed.

**Found by.** The independent `operator` test of 0c1e8b0.

**Symptom.** `local --steps 100` exited with 2 and no model when early stopping fired at step 10.

**Cause.** `is_release_step` accepted only the table's step.

**Fix.** It also accepts an earlier step at which early stopping has ended the run. The helper waits for a bank's report of that, and a bank checks its own state.

**Cost.** None.

**Test.** `tests/cluster/releases/test_repeated_weights.py::test_early_stopping_before_the_release_step_releases_the_model`
