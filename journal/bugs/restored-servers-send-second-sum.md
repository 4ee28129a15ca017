# Under `defer`, two restored servers gave a bank two sums of one step

**Found by.** The independent `suspects` test.

**Symptom.** Both servers stored a final plan, were killed before the commit, and were restored from backups with the same chain. A bank had unmasked step 42 with the rows `[73, 34, 21, 0]`,
and the step then committed with `[62, 26, 16, 24]`. The difference includes the late bank's term.

**Cause.** Only the servers remembered the final plan.

**Fix.** A bank remembers the plan of the newest sum whose two seeds it has. It refuses another plan of that step, and first sends the orchestrator the final one, as the helper does.
The orchestrator adopts it only for the open step and if it knows none, and every bound on plans still applies. Any two plans of a step share a bank.

At first the plan was only in memory, so a second sum was still possible if those banks restarted too. An fsync for every step was not needed to close that:

- If the step had a deferred plan, each bank that stored it writes the final one to `unmasked-plan.v1`, in the background.
- Otherwise a second plan is a new deferred one, which the helper [does not admit among restarted banks](lost-plan-history.md#restored-banks).

A review found a third case: the helper had stored a deferred plan that was never announced, and the plan without late banks became final. No bank wrote it, so after their restart the helper admitted
its stored plan, and the simulation showed a second sum. Without complete reports, the helper now admits a stored plan only if a bank reports it too.
The test is `test_plan_that_only_the_helper_has_stored_does_not_follow_a_lost_final_plan`.

If those banks lose that file too, or stop before they have the seeds and have written it, no party can tell the step from one whose deferred attempt was aborted. The plan without late banks must
be allowed after such an abort, or a step could never finish. A write before `Done` does not help: it cannot say whether the plan became final, and banks that insist on different plans would deadlock.

**Cost.** A bank that lies can choose among the open step's valid plans. One background `fdatasync` per deferred step at each bank that stores plans, not timed. A step without a deferred plan writes nothing.

**Test.** `tests/simulation/test_lost_plans.py`. The mutants of the servers' final plans now also remove the banks' check, which would hide them.
