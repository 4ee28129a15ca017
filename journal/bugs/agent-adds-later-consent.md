# A run got a consent that its approval did not state

**Status.** Fixed.

**Found by.** The independent `agents` test.

**Symptom.** A private run of 2,455 rows was released, because the banks set `allow_gradient_sharing` for another job while it was pending.

**Cause.** The silo got the policy's consents at its start.

**Fix.** It gets those that both the latest signed approval and the policy have.

**Cost.** A run that needs a further consent takes an amendment.

**Test.** `test_silo_gets_a_consent_that_is_both_signed_and_current`.
