# A closed streamed attempt corrupted the next session's gradient

**Status.** Fixed in 17331d2, before any release had streaming.

**Found by.** Random takeovers with paused banks in the simulation, in 2 of 12 schedules of a private job under `defer`. It needs neither a standby nor `defer`:
a bank's pause of 1 s and a restart of the orchestrator are enough. 27 such faults on real processes, with a tiny model, did not show it.

**Symptom.** A step committed with a uniformly random server gradient. The next step failed a range check, which is final and blamed the job.
If the random words reached the step's own check, the run halted without that commit.

**Cause.** A bank's queued attempts wait for each other's uploads. The end of a session closes them in order, and each close wakes the next.
Their uploads ran inside `run_first`, which passes a cancellation on only some event loop iterations later. So each sent `Prepare` and `Start` after its `Close`.
Nothing closed those attempts in the executor, and they added their offsets to the shared term memory after the next session's first step had zeroed it.

**Fix.** At first, `StreamedAttempt.close` cancelled the upload itself. Now [a cancellation reaches every descendant at once](../release-reading.md#cancellation).

**Test.** `tests/simulation/test_streaming.py::test_closed_attempt_starts_no_executor_that_would_corrupt_a_later_term`. Both of its cases halted before the fix.
