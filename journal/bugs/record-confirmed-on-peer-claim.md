# A server confirmed a record with false content on the other's word

**Status.** Fixed.

**Found by.** A review of the deviating orchestrator's options.

**Symptom.** After a reconnection, either server could offer a record for an accepted attempt with false row counts or
payloads. The other confirmed it, and dropped the last true server state.

**Cause.** A copied record was checked only for its links and its attempt's seed.

**Fix.** Before the decision, the servers exchange a MAC of the record under their storage keys, and the record holds
both. A server copies only a chain that ends in its own MAC, and the helper makes the orchestrator discard a pending
record without it. New attempts have another release seed, so the MACs cannot be stripped. Comparing with the helper's
memory was rejected: a helper that has lost its disk must still accept a record that it had reported.

**Cost.** Records have version 3 and 38 more bytes. A commit waits for one more message between the servers. Attempts of
earlier releases under the same storage key need no MAC.

**Test.** `tests/unit/commit/test_forged_records.py`
