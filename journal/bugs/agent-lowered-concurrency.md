# Queued runs ignored a lowered `max_concurrent_runs`

**Status.** Fixed.

**Found by.** The independent `agents` test.

**Symptom.** A bank lowered the limit to 1, and still ran two silos.

**Cause.** Only the approvals' `slot_count` applied.

**Fix.** An agent starts a run only if it is among the earliest assignments within its current limit. Every party uses that order, so none
waits for another in a cycle.

**Cost.** None.

**Test.** `test_lowered_concurrency_limit_holds_back_the_later_runs`.
