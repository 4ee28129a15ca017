# `audit --run-dir` failed a healthy run with an unused replica

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A local `mse` run ended while a spare replica still scanned its file. The audit then reported that this replica's
directory `has no chain, silo head or fingerprint log`.

**Cause.** The trial for large targets preceded the creation of `head.v1`, which other jobs create at once.

**Fix.** The silo creates the empty file before the trial. Omitting such directories from the audit was rejected: it would pass a
replica that has lost its evidence. A directory that an earlier release left passes once its replica has started again.

**Cost.** None.

**Test.** `tests/unit/cli/test_regression_targets.py::test_silo_that_ends_during_its_trial_passes_the_audit`.
