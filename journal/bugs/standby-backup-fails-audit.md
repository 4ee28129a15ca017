# After a restore from the standby's directory, `audit` reported reused seeds

**Found by.** The independent `operator` test.

**Symptom.** Each copied fingerprint was a `randomness` finding, for good.

**Cause.** A copied log was exempt only within one directory.

**Fix.** The common start of two logs of one party counts once. Any later repetition is still a finding, now also between earlier and later evidence
of one directory.

**Cost.** Two nodes of one party whose generators agreed from their first seed on would look like a copy.

**Test.** `test_restored_directory_is_no_second_server_and_shares_only_the_start_of_its_seeds`.
