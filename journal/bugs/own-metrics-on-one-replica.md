# A bank's own validation metrics exist on one replica only

**Status.** Fixed.

**Found by.** A reading of the journal.

**Symptom.** A standby's `validation.jsonl` had empty `own` metrics, so they were lost with the serving replica's disk.

**Cause.** Only the serving replica computes the bank's term. The chain stores the consortium's sum, and replicas have
no connection to each other.

**Fix.** Before its term, the serving replica sends the metrics to both coordinators, padded and encrypted under the
bank's storage key, which its replicas share. Each coordinator stores them by record index, and attaches them to that
bank's `Release`. The orchestrator gets them before `Done` on the same connection, so it has them before the commit.
A coordinator accepts one message per silo for a validation that it has opened, so a late message of an aborted attempt
cannot replace the retry's. Records, payloads and the setup version are unchanged.

Three other designs were rejected. A standby has the server weights only at an export, so it cannot compute the metrics.
A relay without storage misses a replica that is down or late. Padded words in the validation sum would make its size
depend on the number of banks, and need a new setup version.

The copies are neither fsynced nor copied between the servers. A replica that applies a validation after both servers have
lost their copies, or one that an earlier release committed, has no own metrics for it.

**Cost.** Per validation, one message of 288 bytes from each bank to each coordinator, and one file at each server.
A coordinator has one more thread.

**Test.** `tests/cluster/validation/test_own_metrics.py` and `tests/unit/coordinator/test_metrics_store.py`. The earlier form of
`test_each_replica_has_the_banks_own_metrics` could end its two steps before the standby had connected, so it now holds the
run until then, and compares the values.
