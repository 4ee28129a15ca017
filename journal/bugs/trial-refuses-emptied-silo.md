# The `mse` trial refused an emptied silo of an upgraded run

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A bank with large targets lost its state directory in a run that 2c5c32f had begun. Its silo exited with 2, and advised
settings that change the job hash.

**Cause.** The trial raised its error before any server could show that the run had begun.

**Fix.** The silo keeps the refusal, and raises it at the setup attempt, or after 10 s without a reachable server.

**Cost.** With a reachable server, a new run is refused only once every bank has connected. `check` still refuses it at once.

**Test.** `tests/unit/cli/test_regression_targets.py::test_emptied_silo_rejoins_a_run_that_began_without_a_trial`.
