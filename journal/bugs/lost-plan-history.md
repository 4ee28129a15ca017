# A helper that had lost its plan history accepted further plans

**Status.** Fixed, unless the serving replicas of all participants are lost too.

**Found by.** A reading of the journal of 6bd944d.

**Symptom.** With an empty, corrupt or restored `deferred-plans.v1`, the helper accepted a third deferred plan of the
open step. A bank refuses one only if it took part in both earlier plans.

**Cause.** A missing or corrupt history counted as empty, and a restored one as complete.

**Fix.** A sum exists only after every participant has stored its plan. So silos now fsync their plans before they send
anything, and report them in the hello. The helper checks the first step of each session against the reports, and defers
nobody while the banks without a report could have filled a batch. A report can rule a plan out, but never admit one.

Refusing every deferred plan after a restart was rejected: one absent bank would then stall the run. A first version
kept the silo's write in the event loop and suppressed its errors, so a failed write left an older file that was
reported as complete.

A standby, or a restored replica, cannot know that it lacks a plan. If only such replicas answer for all participants of
a plan, it is forgotten. The helper does not know a bank's replica count, so it cannot wait for the others.

**Cost.** One atomic, fsynced write per bank and deferred step, not timed. A bank with a full disk
[keeps its plans in memory](full-disk-blocks-deferral.md). After the servers reconnect, the first step waits if the absent banks could fill a batch. The hello has a
new field.

**Test.** `tests/cluster/slow_banks/test_plan_history.py::test_helper_with_a_lost_history_refuses_a_third_plan` and
`tests/unit/training/test_plan_history.py`. The loss of every copy is a limit, stated in docs/slow-banks.md:
`test_loss_of_every_copy_of_the_plans_admits_only_two_more`.
