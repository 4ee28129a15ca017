# Four schedules of the election wait for an operator

**Status.** Open. Each attempted rule was unsafe in the [model](../election-rules.md#the-model), so the code is unchanged. Starting the missing node ends each wait.

**Found by.** Reviews of the election rules.

O0, O1, H0 and H1 are the two servers' coordinators.

## Every node restarts, and a coordinator stays down

**Attempt.** A restarted bank votes for any candidate that has its head. The model forks after 7 events. Today's rules pass the same search, with 6,308 states.

| | History A | History B |
|---|---|---|
| 1 | O0 and H0 stop | The same |
| 2 | O1 and H1 are elected, commit steps and stop | O1 and H1 stop |
| 3 | O0 and H0 start. The banks start from backups of before 2 | O0, H0 and the banks start |

The running nodes have the same files in both, so a rule that resumes in B repeats confirmed steps in A.
With one missing coordinator, A needs [a restore of the other server too](restarted-server-counts-for-replaced-coordinator.md).

## Most banks restart, and the active orchestrator is lost in a commit

The helper then has one record more than the standby. On real processes with 2 banks and steps of about 50 ms, 3 of 12 such faults waited, and none of 12 without the banks' restart.

**Attempt.** A candidate may have one record less than the helper. That is [variant 3](restarted-server-counts-for-replaced-coordinator.md), which loses a step in the model.

| | History A | History B |
|---|---|---|
| 1 | The helper confirms a record of O0, whose link to O1 fails | The same |
| 2 | O0 is elected, reports that step and stops | O0 stops |
| 3 | The banks start from backups of before 2 | The banks restart |

In A, an elected O1 copies the record, unless the helper is restored first. A vote could name the record count that O1 must reach before its first commit. That was not built.

## A coordinator crashes after its vote request

**Attempt.** A bank votes again once its candidate is unreachable. The model forks after 13 events, without any lost disk. Today's rules pass the same search, with 4,197 states.

| | History A | History B |
|---|---|---|
| 1 | The banks vote for H0 | The same |
| 2 | H0 gets the votes, and is cut off from H1 and the voters | H0 crashes before the votes arrive |
| 3 | H0 commits with the banks' other replicas | |

H1 and the voters receive the same messages in both. An acknowledgement of the votes only moves the crash behind it. The orchestrator can tell the two apart,
but a deviating one could then activate both of the helper's coordinators. A majority of the voters could confirm each commit of a coordinator that is alone, which adds a round to those steps.

## A split vote while a bank is down

No two histories show that this wait is necessary, but both attempts failed. In each, replica 1 durably gives up its candidacy, and the banks that hear this move their votes to replica 0.

| Attempt | Result in the model |
|---|---|
| Replica 1 may concede while it needs votes | A new stall after a mere cut of the replica link: it concedes while a majority for it is in flight, and replica 0 learns that it has lost. A restarted replica 1 that had been elected also concedes, and its final plan is lost |
| Also, replica 0 stays a candidate after a lost election, and an elected replica 1 never concedes | The split resolves from all 721 states, and the cut link from all 37,083. But restored banks make both coordinators alone, and a replica 1 that led a link still loses its final plan |

A safe concession needs a stored state that differs from a lost election, and a rank that keeps the final plan. That was not built.

**Test.** `tests/simulation/test_election_limits.py` has an expected failure for each wait. The first three attempts are mutants in `tests/simulation/test_election_model.py`.
