# A second restore in place reused the servers' approvals

**Status.** Fixed by [the run table](../run-table.md). The text below describes release 0.2.0.

**Found by.** An independent test.

**Symptom.** One backup was copied over both servers twice. The second time only the silos approved, and 55 committed
steps were discarded.

**Cause.** The backup had no `rewind.v1`, so that of the first loss remained. Only the copies were compared with a head's time.

**Fix.** A server refuses a head if either server's newest approval is older than that head, or names another hash.
That alone failed if the server's clock was ahead or the approval had no time. So each server also stores, in `rewind-history.v1`,
the first record that committed after each approval. A restore that leaves `rewind.v1` normally leaves that file too. If the chain lacks
the record, the approval covers only [the heads that it names](clock-skew-halts-rewind.md).

**Why it is sound.** The rule only refuses more heads, so no restore, emptied directory or replica gains a way to lose steps.
A server's own newest approval comes from its files or has its tag, so a deviating peer cannot renew it. That peer can
only cause a halt.

**Still open.** The files show no second loss if a backup from before that commit has replaced them, if an earlier release made
the commit, or if the chain still has it and the banks approve an older hash than the error names. An independent test's case of an
emptied helper and an orchestrator's backup from just after the approval still fails. Only times
then tell a late replica from a second loss. So an old approval still counts if it has no time, or if the server's clock was
ahead of the silo's by more than the age of the approval at that head. Every bank that saw a lost record must still approve
again. Refusing every head that an approval does not name would halt for late replicas and upgraded runs. Each silo could store the
servers' approvals with its head, which changes `head.v1` and was not attempted.

**Cost.** One file replacement at the first commit after an approval.

**Test.** `tests/unit/commit/test_silo_head.py::test_backup_of_an_unused_approval_does_not_cover_a_second_loss`
