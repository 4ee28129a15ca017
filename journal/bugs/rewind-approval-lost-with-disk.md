# A late replica halts the run after a rewind and the loss of one server's disk

**Status.** Fixed by [the run table](../run-table.md). The text below describes release 0.2.0.

**Found by.** An independent test.

**Symptom.** Every party had approved a rewind, and training had continued. After the helper had copied the chain onto
an empty disk, a replica that had been down returned, and every node exited with `The servers lack record`.

**Cause.** `rewind.v1` is not copied, and an approval counts only if both servers have it.

**Fix.** A server's `rewind.v1` also has the time of the approval. The server tags the hash and the time with its storage
key, and once both servers have approved one hash, each stores both approvals in `rewind-approvals.v1`. A server takes
its own approval back from the peer only if the tag is valid. A copy covers only a head that the silo accepted before both
approvals. The silo must still approve the same hash, which must be in the chain.

**Why it is sound.** A copy abandons only a record that had committed when both operators approved abandoning everything
after that hash.

- One deviating server: it cannot make the other's tag, or change its hash, time or job. Each server checks every head.
- A replay, by a deviating server or through an older or newer backup beside an emptied server: the heads of a second
  loss are newer than the approval. So the run halts, even if every silo approves the old hash again.
- Replicas: each presents its own head, time and approval. A head without a time is not covered.
- No approval changes `release.v1`, so a copy allows no second model.

The argument compares a silo's clock with the servers'. An emptied server has no state of its own to tell a late head from
one of a second loss. If a silo's clock is behind by some interval, the copy also covers its heads of that interval after
the approval, provided that the bank approves the old hash again. So does a server's clock that is ahead. This is
[open](stale-rewind-approval.md). A silo's clock that is ahead can only cause the earlier halt.

**Failed attempt.** Commit d018119 let a server that is behind copy the other's approval if the chain had continued from
that record. An independent test then discarded 62 committed steps without the helper's approval, by restoring
a newer backup at the orchestrator alone.

**Cost.** A new file, 40 bytes in a server's `rewind.v1`, and a new field in `ChainSummary` and `SiloHello`. An earlier
release's approval has no time, so it is valid but not copied. Once both servers have exchanged approvals, deleting
`rewind.v1` no longer withdraws one.

**Test.** `tests/unit/commit/test_silo_head.py::test_completed_rewind_survives_the_loss_of_one_servers_disk`
