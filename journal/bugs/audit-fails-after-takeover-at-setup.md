# `audit` failed a run whose coordinator was replaced during the setup

**Found by.** The independent `standby` test.

**Symptom.** That coordinator had "seed fingerprints but no record".

**Cause.** The finding was recorded before the audit recognized a replaced coordinator.

**Fix.** It is dropped if the server's other coordinator has records. The seeds are still checked.

**Cost.** None.

**Test.** `test_coordinator_that_was_replaced_before_its_first_record_adds_its_seeds`.
