# `check` advised an emptied silo to change the job

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** For an emptied silo of an upgraded run, `check` advised a lower `weight_limit` or `validation_fraction = 0`. Both change the
job hash. The silo itself rejoined.

**Cause.** Without a head file, `check` applies the rules of a new run.

**Fix.** Each refusal that applies only to a new run says so, and how to rejoin: those of the job, the warm start, the `mse` trial, and
data that setup version 1 accepts. `check` still fails, because an empty state directory does not show whether a run exists.

**Cost.** Invalid data is scanned twice.

**Test.** `tests/unit/cli/test_emptied_silo_check.py`.
