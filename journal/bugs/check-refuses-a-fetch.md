# `check` failed in an empty directory for a run that the silo could rejoin

**Status.** Fixed.

**Found by.** A lead of the independent test of the agents' fixes, before 0.4.0.

**Symptom.** For a model that 0.3.0 had released below today's minimums, `check` failed although the silo fetched it.

**Cause.** Only the state directory told `check` that a run had begun. The three refusals of a new run's data had the same cause.

**Fix.** A coordinator's greeting states whether its chain has a setup. Before such a refusal, `check` asks the coordinators, and then treats the run as begun.
A warning for every empty directory was rejected, because `check` would then pass a new run that the silo refuses.

**Cost.** One field in the greeting. `check` still fails with `--offline`, without a running coordinator, or after a rewind to the empty chain, where nothing tells it from a new run.

**Test.** `tests/unit/cli/test_emptied_silo_check.py`.
