# A rewind continued without a deferred bank's approval

**Found by.** The independent check of [the run table](../run-table.md).

**Symptom.** Under `defer`, steps were trained again while a running bank that had not approved was being refused.

**Cause.** A session does not wait for a bank that the newest step deferred. In release 0.2.0, that bank halted the run when it
connected. With another table, it cannot connect.

**Fix.** No bank is optional until a step has committed under the current `rewind_count`.

**Test.** `tests/simulation/test_rewinds.py::test_rewind_waits_for_a_bank_that_the_surviving_step_deferred`
