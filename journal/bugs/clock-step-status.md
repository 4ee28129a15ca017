# A clock step showed a running node as stopped

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After the clock advanced by 120 s, `status` said `stopped` while steps committed.

**Cause.** The process was identified by comparing two wall-clock start times, of which only one follows the clock.

**Fix.** `status` asks who holds the state directory's lock, and waits are timed on the monotonic clock. A first fix
stored the boot ID and the start time in ticks, which still failed [across containers](status-in-pid-namespace.md).

**Cost.** None.

**Test.** `tests/unit/cli/test_process_environment.py::test_a_clock_step_changes_neither_the_state_nor_a_wait`
