# A fork kept the run locked

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A process pool that was created during training kept the run `finishing` and locked, and kept the nodes
alive after SIGKILL.

**Cause.** Forked children inherited the lock and the watchdog's pipe.

**Fix.** A fork handler replaces both in the child. An explicit unlock would not have covered the pipe.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_local_recovery.py::test_a_forked_process_does_not_keep_the_run_locked`
