# A replicated bank at 2 Mbit/s was still late while it dealt for the sub-bins

**Status.** Fixed by [progress reports](../metric-bounds.md#slow-uplinks). The text below describes release 0.2.0.

**Found by.** An independent test.

**Symptom.** With both replicas of the dealer on one 2 Mbit/s uplink, a run had 6 aborts with the reason `late` and took 237 s.
Without the second replica it took 40 s.

**Cause.** A worker answers each complete message of material, but an array was never divided, so two messages had over
900 KB. Their upload exceeded the stall timeout.

**Fix.** A validation's parameter tasks send their material in messages of at most 128 KiB. Workers already join messages at any
boundary, so the protocol is the same. The run now takes 40 s, and 72 s at 1 Mbit/s, without an abort. Below about 0.8 Mbit/s,
by calculation, the first two messages still exceed the timeout. Answering any partial message was rejected: a bank whose
link has degraded would no longer be replaced or deferred in ordinary steps.

At 0.25 to 0.5 Mbit/s, an independent test saw 3 of 6 runs unfinished after 18 minutes. With 3 classes, 2 Mbit/s still
gave 6 aborts. A trace showed that the retry delay does double, but that attempts grow from 6 s to 60 s, presumably behind the aborted
attempts' queued material. Removing that material from the send queues was not attempted.

**Cost.** One copy of that material at the dealer, and about 50 more messages per validation. A dealer at 1 to 3 Mbit/s keeps a
validation even if its standby has a faster link.

**Test.** `test_dealer_with_a_500_kilobit_uplink_gets_a_reply_before_it_is_late` and `tests/unit/runtime/test_upload_progress.py`.
