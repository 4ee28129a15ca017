# `audit` verified a model that a rewind had discarded

**Found by.** The independent `operator` test.

**Symptom.** The banks' evidence from before a rewind, together with every party's current evidence, gave "The model is verified" and "Audit passed."

**Cause.** A later head with a higher index replaced the earlier one unchecked, but the earlier evidence still named the model.

**Fix.** An earlier head stays if the servers have another record at its index. A node names a model only if its head is in a server's chain, or newer
than all of them. A bank's evidence states its rewind count, and the newest count of any evidence applies, so banks' files alone show the rewind too.

**Cost.** After a rewind, a bank's file of release 0.3.0 needs a server's current evidence.

**Test.** `test_later_evidence_does_not_vouch_for_a_discarded_model`.
