# A corrupt payload kept a standby from catching up

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` test.

**Symptom.** A new standby stayed in `recovering` for ever after one bit had flipped in the active coordinator's setup payload.

**Cause.** The read for the standby set the file aside, but did not end the session, so nothing copied it again.

**Fix.** A copy that lacks a record or a payload ends the session, and the next synchronization repairs it.

**Cost.** One aborted step.

**Test.** `tests/simulation/test_standby_copy.py::test_corrupt_payload_at_the_active_coordinator_is_repaired_for_a_new_standby`.
