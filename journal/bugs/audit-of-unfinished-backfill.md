# `audit` reported a corrupt chain for a coordinator that was replaced during a backfill

**Found by.** The work on 2f766b72, which corrected the audit after takeovers and left this case open.

**Symptom.** A `chain` finding for the honest directory of a coordinator of 0.3.0.

**Cause.** The audit ignored the range of uncopied records that 0.3.0 stores, and read the gap as a missing record.

**Fix.** It verifies the records outside that range, and compares their head with the servers' logs, as for a standby. The gap stays a finding
unless the audit has the log of the same server's other coordinator.

**Cost.** Such a directory's payloads are not checked.

**Test.** `test_coordinator_that_was_replaced_during_a_backfill_passes` and `test_backfill_hides_no_fork_and_no_missing_record`. The first
used to delete record 0 without storing the range. No backfill leaves that state, and it must stay a finding, so the test now builds the real one.
