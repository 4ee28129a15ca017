# A finished bank reported an older step after a power loss

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A bank that had finished step 60 lost power and was restarted. `status` and `report` then showed it as
finished at step 0.

**Cause.** The step came from `status.json`, which is not fsynced, and a finished silo replays no record that would
correct it.

**Fix.** A finished silo reports the step of its durable head when it starts.

**Cost.** None. The status file stays old or missing until that restart.

**Test.** `tests/cluster/faults/test_run_end.py::test_finished_silo_reports_the_last_step_after_losing_its_status`.
