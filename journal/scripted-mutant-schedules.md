# Scripted schedules for rarely reached mutants

**Problem.** After the redesigns of 0.3.0, none of 300 random schedules detected
`run_ahead_on_stale_weights` or `leave_stale_weights_to_the_guard`. Other seeds or more schedules
would have worked only until the next change of message timing.

**Decision.** A mutant can name a script, in which each fault follows an event. The test runs it
without the mutant too, and a timeout does not count as a detection.

**Failed attempts.** Each showed one more condition of [the bug](bugs/run-ahead-on-stale-weights.md).

| Script | Result |
|---|---|
| Stop only the standby's primary | Undetected. Step 10 was retried after the checkpoint's commit, so step 9 was not among its parents |
| Disconnect the standby only from the helper | Undetected. It kept the orchestrator's old `SessionConfig`, so its replay skipped nothing |
| Reconnect it as soon as the checkpoint is reported | Detected with 6 of 8 network seeds. In the one miss that was traced, the replay skipped nothing |

The final script detects both mutants with 12 of 12 network seeds, with and without the link scheduler.

**Other mutants.** Each of the other 44 ran until its fourth detection. The rarest were
`ignore_the_rewind_hash` (52 schedules), `write_each_replayed_export` (50) and
`release_a_sum_under_a_plan_that_can_change` (40). Even at a rate of 3%, 300 schedules miss a mutant
with a probability of 0.0001, so they keep their random schedules.
