# Under `defer`, two restored servers gave a bank two sums of one step

**Found by.** The independent `suspects` test.

**Symptom.** Both servers stored a final plan, were killed before the commit, and were restored from backups with the same chain. A bank had unmasked step 42 with the rows `[73, 34, 21, 0]`,
and the step then committed with `[62, 26, 16, 24]`. The difference includes the late bank's term.

**Cause.** Only the servers remembered the final plan.

**Fix.** A bank remembers the plan of the newest sum whose two seeds it has. It refuses another plan of that step, and first sends the orchestrator the final one, as the helper does.
The orchestrator adopts it only for the open step and if it knows none, and every bound on plans still applies. Any two plans of a step share a bank.

The plan is not on the bank's disk: that would put an fsync between each sum and the next step. So a second sum is still possible if those banks restart too.

**Cost.** A bank that lies can choose among the open step's valid plans.

**Test.** `tests/simulation/test_lost_plans.py`. The mutants of the servers' final plans now also remove the banks' check, which would hide them.
