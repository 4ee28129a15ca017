# The weight digest gave gradient signs, and a forged part committed a step

**Status.** Fixed.

**Found by.** A review of 6bd944d, with a patched server.

**Symptom.** The orchestrator sent banks different early sums, compared their `Done.state_digest` and aborted,
which gave 16 of 16 gradient signs. A step committed with rows of a bank that never saw the attempt. A
`MaskedShare` of one word was broadcast over its part. The helper could end a run at an earlier release, and a
server could fill another party's memory.

**Cause.** `Done` covered weights from a sum that no record had confirmed. Receivers checked a message's type,
but not which server may send it, its size or its indexes. Their queues had no limit.

**Fix.** A bank sends `Done` only after the parent's record has matched its early sum. Coordinators and banks
accept a part only from its primary and with its size. A secondary server waits for its own worker's
`SeedsReceived`. Indexes, counts and seeds are bounded in the decoder, and payload sizes where they are used.
A bank takes `Close` and the run's end only from the orchestrator, which takes an end from the helper only at
the job's last step. All queues of a process hold at most half of its memory, and the connection that exceeds
this is refused. A count per queue or a paused connection [would not
do](../independent-reading.md).

**Cost.** One more small message per attempt inside a server, and a size count per queued message. Not
measured.

**Test.** `tests/cluster/tampering/test_forged_results.py`, `tests/cluster/tampering/test_messages.py`,
`tests/unit/system/test_backlog.py`
