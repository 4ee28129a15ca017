# After a bank had left, an emptied agent lost its runs

**Status.** Fixed.

**Found by.** The independent `agents` test.

**Symptom.** Finished runs were `pending` for good, or missing. A party that had installed the next consortium file ignored the leaving
bank's cancellation, and its next run never got the slot.

**Cause.** A statement was verified only against the current file's certificates.

**Fix.** Each server's agent endorses the statements of a party that leaves its file. Both endorsements replace the author's signature, and
one suffices for a cancellation or rejection ([decision](../agent-final-states.md)).

**Cost.** Two more lines in `audit.jsonl` per statement of a departed party.

**Test.** `test_departed_banks_statements_reach_an_empty_disk`, `test_servers_cannot_endorse_a_members_statement`.
