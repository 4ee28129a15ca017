# Among 1,000 banks, a step whose deferred plan is refused stalls for half a minute

**Status.** Fixed, but not confirmed at that size. It cost only time.

**Found by.** The [long run](../long-runs.md) with 1,000 banks on separate machines, with 1.5 pauses per second.

**Symptom.** In 4 of 1,300 steps, the orchestrator logged `the step's earlier attempts rule out this deferred plan`, 72 times in all. The longest gaps were 12.3 and 32.7 s, although no bank was away for 4 s.

**Cause.** The helper stores a plan before it accepts it, and the orchestrator only afterwards. In all four traced steps, a second abort came within 0.1 s of the first, so it could overtake the `Accept`.
The helper's file was not saved, so that trigger is inferred. A takeover also leaves the helper with more plans than the orchestrator.

The orchestrator then believes that one more deferred plan is allowed. It proposes one whenever a bank is late, and aborts the plan of all banks for it. Among 1,000 banks, about three are paused at any time.

**Fix.** A connected bank that stops answering after the step's first refusal counts as late only after 3 s. So the plan of all banks runs, and waits for each short pause.

**Only the simulation shows the fix.** The run's orchestrator was patched with a first version at step 1,318, and restarted again at step 1,517. Two later steps had refusals, with gaps of 7.1 and 15.7 s.
The second still aborted three times for late banks, as before the fix. An update of the machine's files before that restart may have restored the old bytecode, or the starved orchestrator saw the pauses as longer than 3 s.
The machine was gone before that could be checked. The 60-bank run, which lacked the fix, had one such gap of 14.8 s.

**The cause's fix.** The orchestrator now counts the plan of every `Accept`, also after its abort. In the simulation, three banks stop in turn while the `Accept`s are held.
That gave 11 refusals in 3 s before, and now gives one: the third plan is proposed before the first `Accept` arrives. The orchestrator refuses that plan itself if the helper accepts it.
After a takeover the helper can still know more plans, so the wait of 3 s stays. Whether this removes the 15.7 s at 1,000 banks was not measured.

| Other option | Why not |
|---|---|
| The orchestrator stores a plan before it proposes it | A refused plan would use up the step's count, and could rule out the final plan that the helper names |
| The refusal carries the helper's plans | It needs a new message, and does not cover a refusal for incomplete reports after a restart |
| The 3 s apply to every bank | A session's first step can be refused until the banks have reported, and would then wait 3 s for one paused bank |
| No further deferral in that step | A refusal for incomplete reports ends once the banks have connected, and a bank may replay for a minute |

**Test.** `test_step_whose_deferred_plans_are_refused_commits_although_the_pauses_continue`, and `tests/simulation/test_plan_admission.py`.
