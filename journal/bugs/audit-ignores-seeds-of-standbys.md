# `audit` failed a run whose active coordinators had created no seed

**Found by.** The independent `operator` test, after a restart of a finished run's four coordinators to serve a late bank.

**Symptom.** `FAILED directory: state/north-standby and state/south-standby have records but no seed fingerprint`, although the audit had the directories with the seeds.

**Cause.** Both former standbys had become active after the last record. The check counted only the fingerprints of the nodes whose chains it compares.

**Fix.** It counts those of both coordinators of each server.

**Cost.** None.

**Test.** `test_seeds_of_a_server_count_at_either_coordinator`.
