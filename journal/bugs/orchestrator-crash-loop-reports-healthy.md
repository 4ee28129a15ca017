# If the orchestrator crashed in every validation attempt, every node stayed healthy

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After 100 s and 9 failed attempts, every node said `validating`, and `/health` returned 200.

**Cause.** Only the orchestrator's memory had the failure count, and no commit is overdue in the state `validating`.

**Fix.** The helper counts the begun attempts that end with a session, by the same rule, and reports `failures` in its
`Waiting` message. The orchestrator publishes that cause as it does its own. Counting in each monitor was rejected: a
worker cannot distinguish a failed attempt from a pause.

**Cost.** None. The orchestrator's own `/health` stays 200 if its process never lives for 60 s, and nobody counts if
both coordinators crash in every attempt.

**Test.** `tests/simulation/test_retry_status.py::test_validation_in_which_the_orchestrator_keeps_crashing_is_unhealthy`
