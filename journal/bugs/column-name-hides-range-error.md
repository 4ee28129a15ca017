# A line break in a column name turned a final error into endless retries

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A range error that named such a column closed the bank's connection as a malformed
frame. No node exited.

**Cause.** Receivers refuse control characters in a reason, but senders did not remove them.

**Fix.** Every message with a `reason` escapes control characters and lone surrogates when it is
constructed. The other printed fields hold party names, which cannot contain them. The tampering
tests now set a hostile reason after construction, so that they still reach the receiver's check.

**Cost.** None.

**Test.** `tests/unit/runtime/test_printable_reasons.py`
