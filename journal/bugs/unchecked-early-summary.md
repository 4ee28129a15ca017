# A bank did not compare a validation's early summary with the record

**Status.** Fixed. It came with [sub-bins](metric-tolerance.md) and was never released.

**Found by.** An independent test.

**Symptom.** A server could alter the `ReleasedPart` or `ReleaseSeed` of a validation. The bank then counted its rows in other
sub-bins, and accepted the record without an error.

**Cause.** The follower compared only a step's early sum with the record. The attempt unmasked the summary itself and discarded it.

**Fix.** The follower unmasks and keeps both, and one comparison serves both. It covers the masked words and the seeds and precedes
any use of the record, so its outcome depends on no secret.

**Limits.** The record has committed when the bank halts. An aborted attempt has no record, and a restart loses the early summary.
The [threat model](../../docs/threat-model.md#what-a-deviating-server-can-do) states what a server and the dealer can still learn.

**Cost.** A participant keeps the newest summary in memory, masked and unmasked.

**Test.** `test_false_early_summary_halts_the_bank_at_the_record`.
