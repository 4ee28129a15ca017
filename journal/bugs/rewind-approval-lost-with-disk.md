# A late replica halted the run after a rewind and the loss of one server's disk

**Status.** Fixed.

**Found by.** The independent `ledger` test.

**Symptom.** Every party had approved a rewind, and training had continued. After the helper had copied the chain onto
an empty disk, a replica that had been down returned, and every node exited with `The servers lack record`.

**Cause.** `rewind.v1` was not copied, and an approval counted only if both servers had it.

**Fix.** A server that is behind copies the other's approval if the chain has continued from that record. An approval of
the head is not copied, so a pending rewind still needs both operators.

**Cost.** A server that is behind takes the other's word for a past approval. That allows nothing without the approval
of each silo that saw a lost record.

**Test.** `tests/commit/test_rewind_approval.py::test_emptied_servers_copy_only_the_approval_of_a_completed_rewind`
