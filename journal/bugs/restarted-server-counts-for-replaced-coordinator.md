# A server that was restored to the moment of a takeover got the replaced coordinator elected

**Status.** Fixed after 0c1e8b0, at a cost in availability.

**Found by.** The model of the [election rules](../election-rules.md). It found the variants 2 and 3 below during this fix, and reading found variant 4.

**Symptom.** One server's standby took over, committed steps and went down. The banks and the other server were restored to the moment of that takeover.
The banks elected the replaced coordinator, and the confirmed steps were trained again.

**Cause.** A restarted bank relied on the other server unless that showed a lost disk. These two histories leave the running nodes with the same files:

| | History A | History B |
|---|---|---|
| 1 | The helper's replica 0 is cut off | The same |
| 2 | Replica 1 is elected, commits steps and goes down | Replica 1 goes down |
| 3 | The banks and the orchestrator are restored to before 2 | They restart |

A rule that resumes in B loses steps in A. Earlier fixes chose B. This one chooses A, because the wait has a remedy and the loss has none.

**Fix.** A restore needs a restart, so every restart counts as a possible restore.

1. Two coordinators that link after the restart of either are current only two records later. A mere reconnection keeps their state, because it would otherwise end the session.
2. A server without a standby was trusted at all times, even with an empty disk. Its coordinator now reports a role to the voters, and counts like a pair. `has_sole_coordinator` is gone.
3. A candidate could have one record less than the other server. With exactly one step after the takeover, and the server restored after the banks, that step was lost. A bank that has heard only the other server now requires all its records.
4. A paused, replaced orchestrator is linked until its timeout. In that time a restored helper confirmed a new record from it. Every synchronization now begins with the probe that [only a longer copy had](paused-coordinator-updates-restored-pair.md).

**Rejected.** Always requiring the same server's pair would also block a takeover that coincides only with a restart of the banks.
Recognizing a restore by a file's inode or change time would miss a snapshot of the volume. Neither was built.

**Cost.** A step has no new message or fsync. A synchronization has one round trip to the standby, and a voter has an idle connection to a sole coordinator. An operator must start the missing coordinator if:

- most banks and a coordinator of the other server restart, and the missing one was not voted out before. That includes a restart of every node, as after an early release;
- most banks restart, and the orchestrator's active coordinator is lost between the helper's confirmation of a record and its standby's copy. [A later fix](restarted-banks-refuse-lagging-standby.md) ended this wait.

Three tests expected such elections, and now expect the wait and its remedy. Five used one to reach another state, and now reach it otherwise.

**Test.** In `tests/simulation/test_stale_coordinators.py`: `test_banks_and_server_restored_to_the_moment_of_a_takeover_wait` and
`test_replaced_orchestrator_commits_no_record_at_a_restored_helper_after_its_pause`. `tests/simulation/test_election_model.py` has two searches, and a mutant for each of 1 to 3.
