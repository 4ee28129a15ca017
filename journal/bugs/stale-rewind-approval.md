# A second restore in place reused the servers' approvals

**Status.** Fixed. Open with clock skew, and for approvals that an earlier release wrote.

**Found by.** The independent `approvals` test.

**Symptom.** One backup was copied over both servers twice. The second time only the silos approved, and 55 committed
steps were discarded.

**Cause.** The backup had no `rewind.v1`, so that of the first loss remained. Only the copies were compared with a head's time.

**Fix.** A server refuses a head if either server's newest approval is older than that head, or names another hash.

**Why it is sound.** The rule only refuses more heads, so no restore, emptied directory or replica gains a way to lose steps.
A server's own newest approval comes from its files or has its tag, so a deviating peer cannot renew it. That peer can
only cause a halt.

A restored server has nothing but times to tell a late replica from a second loss. So an old approval still counts if it
has no time, or if the server's clock was ahead of the silo's by more than the age of the approval at that head. Every
bank that saw a lost record must still approve again. Refusing approvals without a time would halt upgraded runs.

**Cost.** If a silo's clock is ahead, the servers' approvals count only when given after its head's time. If a server's was
ahead, an approval of another hash needs `rewind-approvals.v1` deleted on both.

**Test.** `tests/commit/test_rewind_approval.py::test_second_restore_in_place_needs_both_servers_approval`.
`test_second_loss_needs_new_approvals_without_comparable_times` is expected to fail.
