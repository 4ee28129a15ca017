# A deferred plan counted as durable after its directory's fsync had failed

**Status.** Fixed. No release had it.

**Found by.** The independent test of the fsyncs that [left the event loops](slow-bank-fsync-blocks-validation.md).

**Symptom.** The helper's fsync of its state directory failed with `ENOSPC`, after the rename of `deferred-plans.v1`. Its next session accepted the same plan without a write,
and two banks took part in it. After a power loss, only the banks had the plan. Their reports still bounded the step's plans.

**Cause.** A full disk ends the session, but not the process. The next session read the renamed file, and reads no longer call fsync.

**Fix.** After a failed write of deferred plans, a coordinator fsyncs its state directory before the next session reads them.

**Cost.** One fsync after such a failure.

**Test.** `tests/unit/coordinator/test_final_plan.py::test_next_session_reads_no_deferred_plan_whose_directory_fsync_has_failed`
