# A coordinator stored the run's end, and then waited for ever

**Found by.** Testing the end of a run with a slow fsync. No release had this bug.

**Symptom.** The connection between the servers ended while a coordinator wrote `finished.v1`, because the other coordinator was killed or had stopped waiting.
The coordinator and its workers then stayed in `connecting` until a restart.

**Cause.** The write had moved to a thread, and the session's task awaited it. A lost session cancelled that task before it set the end in memory.

**Fix.** `Shutdown.record_end` sets the end after a cancellation too, and the coordinator completes the write before it exits.

**Test.** `test_run_ends_if_the_session_ends_during_a_write`.
