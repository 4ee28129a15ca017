# Banks and workers missed the halt for a lost record or payload

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `suspects` test saw it once, and [a run of its further case](../standby-elsewhere.md) showed that it is no race.

**Symptom.** Both coordinators exited with `Neither server has an intact copy`. Every bank and worker stayed in `connecting`, and advised `--linger 3600`. A standby did not exit either.

**Cause.** A coordinator announces only a `RunHalted`, and a synchronization raised a plain `HaltError`.

**Fix.** These two halts are a `LostDataError` at both servers, which each announces. The halt for a fork is still not announced: one server that is started with a wrong directory
causes it, and must not make every bank exit.

**Cost.** After the restore, the banks and workers must be started again. `ChainFailure` has one more field.

**Test.** `tests/simulation/test_late_halts.py::test_every_node_gets_the_halt_for_a_payload_that_neither_server_has`.
