# An attempt above a TLS key's limit was retried forever

**Status.** Fixed.

**Found by.** A review of the journal.

**Symptom.** A validation that sends over 275 GB on one connection would be retried without end, each time
with a lost connection as the reason. It was reproduced with a lowered limit.

**Cause.** A connection ends at its key's usage limit, and the orchestrator does not limit retries after a
lost connection.

**Fix.** A silo or worker exits with the cause and the remedies once the attempts at one step have used up
four connections to one peer. The sender counts, because the orchestrator may get the receiver's report of the
loss first. A key update would let the attempt finish, but the OpenSSL binding lacks `SSL_key_update`.

**Cost.** A silo whose child process is the sender exits only after five such failures of that child.

**Test.** `tests/unit/net/test_key_limit.py::test_validation_above_the_limit_ends_with_its_cause`.
