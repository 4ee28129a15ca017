# `reference` ignored Ctrl-C

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** It trained to the last step and then discarded the model. SIGTERM left the cache of every bank's rows
behind.

**Cause.** `asyncio.run` turns SIGINT into a cancellation, which a coroutine that never suspends does not receive.

**Fix.** The reference runs without an event loop, and the commands turn SIGTERM into an exit that unwinds the stack.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_api.py::test_a_signal_stops_the_reference_and_removes_its_cache`
