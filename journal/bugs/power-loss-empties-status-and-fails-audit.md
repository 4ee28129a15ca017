# After a power loss, `audit` failed a correct run

**Found by.** The independent `power` test.

**Symptom.** An empty `status.json` left a bank without a name, or a replaced coordinator without its replica index.

**Cause.** That file is never fsynced, and was the only record of a directory's owner.

**Fix.** Each node writes its party, role, replica index and file paths to the durable `owner.v1` at its start. `audit`, `evidence`, `rewind` and the
check of a directory's owner read that first.

**Cost.** One durable write at a node's first start.

**Test.** `test_audit_knows_the_party_of_a_directory_without_a_status`.
