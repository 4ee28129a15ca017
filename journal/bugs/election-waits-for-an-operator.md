# Two schedules of the election wait for an operator

**Status.** Open. For each wait, the running nodes cannot distinguish two histories, and resuming loses confirmed steps in one. Each attempted rule was unsafe in the [model](../election-rules.md#the-model).
Starting the missing node ends each wait. Two others are fixed: [a lagging standby](restarted-banks-refuse-lagging-standby.md) and [a split vote](split-vote-waits-for-absent-bank.md).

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
If only O1 is missing, the helper's pair is the only further witness. History A then also restores that pair to before 2, and the files are equal again.

**Attempt for that case.** A restarted pair counts for the other server at once. The expected failure for that case then passes. But the model forks after 8 events,
and `test_banks_and_server_restored_to_the_moment_of_a_takeover_wait` replaces a reported record. A `required_record_count` does not help, because no running node knows of the later steps.

## A coordinator crashes after its vote request

**Attempt.** A bank votes again once its candidate is unreachable. The model forks after 13 events, without any lost disk. Today's rules pass the same search, with 4,197 states.

| | History A | History B |
|---|---|---|
| 1 | The banks vote for H0 | The same |
| 2 | H0 gets the votes, and is cut off from H1 and the voters | H0 crashes before the votes arrive |
| 3 | H0 commits with the banks' other replicas | |

H1 and the voters receive the same messages in both, so a rule that elects H1 in B leaves two coordinators alone in A. That holds for any exchange of messages:
take the last one that H0 needs from a voter, and let H0 crash just before it or lose its links just after it. A ballot does not help, because only H0 can give up its votes.

The argument assumes that the other server has no vote, and that a coordinator that is alone commits without the voters.

| Without that assumption | Result |
|---|---|
| **Second attempt:** a bank votes again if it has heard a current pair of the other server, which orders all commits. A loser stays a candidate | The expected failure passes. But the model loses a final plan after 7 events, which gives the banks a second sum. With both servers' standbys, it forks after 13. Neither needs a lost disk |
| Most voters confirm each commit of a coordinator that is alone | Not built. It adds a round to those steps, and a new wait: the banks' other replicas could no longer train without replica 0 |

**Test.** `tests/simulation/test_election_limits.py` has an expected failure for each wait. Each attempt is a mutant, or two together, in `tests/simulation/test_election_model.py`.
