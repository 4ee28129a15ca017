# The wait for the early-stopping decision named nobody

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With every bank paused just after a validation, both coordinators said `training` and
named nobody.

**Cause.** The orchestrator named late banks only within an attempt and after the export.

**Fix.** Every wait for silos outside an attempt goes through one function, which names them after 1
s. That includes the wait for a session's first subscription, which has no test of its own.

**Cost.** None.

**Test.**
`tests/simulation/test_wait_status.py::test_banks_whose_early_stopping_decision_is_awaited_are_named`
