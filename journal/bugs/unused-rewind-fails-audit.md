# `audit` failed for good after a rewind that discarded nothing

**Found by.** The independent `operator` test.

**Symptom.** A newer backup turned up after the approval, and the run ended without a new record. The servers' evidence then "preceded" the rewind.

**Cause.** Only a record with the new count made a chain current.

**Fix.** So does a bank that has accepted the chain's last record under the new count.

**Cost.** None.

**Test.** `test_chain_that_a_bank_has_accepted_after_a_rewind_is_current`.
