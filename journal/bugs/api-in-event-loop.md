# The API failed in a running event loop

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `train_reference` and `verify_run` raised RuntimeError, as they would in Jupyter.

**Cause.** The reference used `asyncio.run` for coroutines that never suspend.

**Fix.** It uses `run_immediately`.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_api.py::test_reference_runs_in_an_event_loop`
