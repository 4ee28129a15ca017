# A bank's own validation metrics exist on one replica only

**Status.** Open.

**Found by.** A reading of the journal.

**Symptom.** A standby's `validation.jsonl` has empty `own` metrics, so they are lost with the serving replica's disk.

**Cause.** Only the serving replica computes the bank's term. The chain stores the consortium's sum, and replicas have
no connection to each other.

**Fix.** Three designs were examined, and none was built. A standby could compute them from a released model, but it has
the server weights only at an export. The orchestrator could relay them encrypted, but a replica that is down or late
would still lack them. Each bank could add them, under its own pad, to its own words of the validation sum. That would
be complete, but the sizes of all sums depend only on the job and not on the number of banks, so it needs a new payload
and setup version.

**Cost.** None.

**Test.** `tests/cluster/test_single_copies.py::test_each_replica_has_the_banks_own_metrics`, expected to fail.
