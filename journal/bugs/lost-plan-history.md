# A helper that had lost its plan history accepted further plans

**Status.** Fixed, also if [the banks' copies are lost too](#restored-banks).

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
`tests/unit/training/test_plan_history.py`.

## Restored banks

**Symptom.** If the helper and the banks were all restored or emptied, the open step got two more deferred plans.

**Cause.** A restored file looks current, so a report without plans proved nothing.

**Fix.** Memory cannot be restored. A hello has the first and last step that its process served, and the report is complete only if that process served the previous step. That also excludes a
spare replica. Other reports still rule plans out. A plan that the helper and a bank have stored stays admissible, and after a crash the open step's plan is usually there.

Allowing one plan that follows from the chain, such as the previous step's late banks, was rejected on paper. Every step would have to reserve one of its two plans for it, and a step with top-ups needs both.

Three cases remain, and docs/slow-banks.md states them. A helper without its file cannot check an orchestrator's claim that a plan is final, and [refusing it stops the run](final-plan-refused.md).
A replica that served the previous step cannot know that another one took over in the open step. And the file of a single restarted bank still counts, which matters only with
`min_contributing_silos = 1`: otherwise that bank's slow start would stop such a job after the helper's restart, as `test_replica_without_tables_is_left_out_after_a_restart` showed.

**Cost.** If the helper reconnects and most banks have restarted, the first step waits for a late bank unless a stored plan omits the same banks. With one of five banks down, a second one
stopped 0.5 s before all other nodes. After the restart, 0.3.0 continued, and this release waited for the first bank. After a kill of all nodes at once, it continued too.

**Test.** `tests/simulation/test_lost_plans.py::test_step_gets_no_third_deferred_plan_after_every_copy_is_lost`, which restores the files of real nodes. It replaces a unit test of that name, whose
empty reports could not say that their banks had restarted. `tests/unit/coordinator/test_final_plan.py` has the rule.
