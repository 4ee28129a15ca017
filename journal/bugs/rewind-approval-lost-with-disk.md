# A late replica halts the run after a rewind and the loss of one server's disk

**Status.** Open.

**Found by.** The independent `ledger` test.

**Symptom.** Every party had approved a rewind, and training had continued. After the helper had copied the chain onto
an empty disk, a replica that had been down returned, and every node exited with `The servers lack record`.

**Cause.** `rewind.v1` is not copied, and an approval counts only if both servers have it.

**Fix.** Approve the same hash on the emptied server again. Commit d018119 let a server that is behind copy the other's
approval if the chain had continued from that record. The independent `parity` test then discarded 62 committed steps
without the helper's approval, by restoring a newer backup at the orchestrator alone. Any copy takes one server's word
for the other's approval, so it was reverted. A sound fix needs a record of the rewind with both servers' tags.

**Cost.** None.

**Test.** `tests/commit/test_rewind_approval.py::test_completed_rewind_survives_the_loss_of_one_servers_disk`, expected
to fail. `test_server_that_is_behind_does_not_adopt_the_others_approval` fails with d018119.
