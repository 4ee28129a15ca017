# An emptied silo could not rejoin an upgraded `mse` run

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Release 0.1.0 began an `mse` run on data that only a new run refuses. After the upgrade, a silo that had lost its
state directory exited with that refusal, and the run waited for it. With `bce`, it rejoined.

**Cause.** The trial for large targets scanned the data under the newest setup version, before the silo could try the
earlier ones.

**Fix.** There is no trial if that scan refuses the data, because no new run can begin with it. The silo's own scan then finds
the run's version or reports the error.

**Cost.** None.

**Test.** `tests/unit/cli/test_regression_targets.py::test_trial_skips_data_that_only_an_earlier_setup_version_accepts`.
