# The election's rules, when the voters can lose their disks

## The problem

[The election](standby-coordinators.md#the-argument) assumed that a bank remembers its vote. It had been [patched three times](bugs/lost-votes-second-coordinator.md), each time for one schedule.
Independent tests of 0c1e8b0 then lost confirmed steps in five more ways, and each ended in the same line: a standby that found its chain different from the active one's set it aside.

## The rules

`coordinator/standby/terms.py` and `silo/vote_rules.py` have them, without I/O. A coordinator is *linked* while it shares a term and a connection with the other, and *alone* while the other cannot become active.

1. Two chains of which neither is a prefix of the other form no link, unless their rewind counts differ. This rule needs no assumption about disks.
2. A bank's process votes only after it has heard a linked pair of either server. That server then has at most one coordinator that can confirm, and
   it has every record. So a wrong election at the other server cannot fork the chain: the elected coordinator copies the records.
   A pair that [shows a lost disk](bugs/emptied-pair-vouches-for-stale-coordinator.md) or [has restarted](bugs/restarted-server-counts-for-replaced-coordinator.md) counts for the other server only after a further commit.
3. Before a run's start or a rewind there is nobody to hear. A bank then votes only for a replica 0 that has never been linked.
4. A coordinator that is neither linked nor alone accepts no client and [opens no session](bugs/replaced-pending-record-confirmed.md). Only a linked one reports a loss, and any other resigns.
   One that is not alone [probes its link](bugs/paused-coordinator-updates-restored-pair.md) before it synchronizes with the other server.
5. A coordinator asks for votes only after most banks have answered it.
6. A bank moves its vote only once its candidate has [begun a later ballot](bugs/split-vote-waits-for-absent-bank.md), which a winner never does.
7. A vote can [require a record](bugs/restarted-banks-refuse-lagging-standby.md) that its candidate must copy from the helper before it continues.

## Options

| Question | Option | Result |
|---|---|---|
| What shows that a bank has caught up? | A record that it receives | The rule of 0c1e8b0. A replaced pair has records too |
| | Both coordinators of the same server | Safe by reading. But a site that restarts with one machine missing would need an operator |
| | A linked pair of either server, or one coordinator that is alone | Passed with one restore of the banks. With two, the model found a fork: the first elects a second coordinator at one server, and the second takes that one's word |
| | **A linked pair of either server** | Chosen |
| Who may start a run? | Any empty coordinator | Two new standbys and emptied banks start it again |
| | Only a linked pair | A run could not start before its standbys, which 0c1e8b0 allows |
| | **A linked pair, or the two first coordinators** | Chosen |
| A bank has seen a record that an unlinked coordinator lacks | Hold that bank until the standby answers | The servers could meanwhile commit with another replica of it |
| | **Resign until the next link** | Chosen. It is in memory, so a restart tries again |
| The round trip of a vote | The bank probes the candidate | One more round trip in every takeover |
| | **The bank answers each role, and the candidate waits for a majority** | Chosen. It needs no new message, and overlaps the standby's delay |
| A failed election | Another term without the other coordinator | Not possible. The other may have been elected and be confirming records, and a bank cannot fence it |
| Damage at the active coordinator | Rank by it | Most damage is found after the ranking, and two servers that each rotate their coordinators have no clear end |
| | **Each end of the link answers the other's requests** | Chosen. The repair and the background check are those of a session |

The standby's copy still pushes records, and the synchronization between the servers pulls them. A pull would add a round trip to every commit.

## The model

`tests/simulation/election_model.py` runs both machines on every schedule within given bounds. It checks for a fork, a discarded record, a false report of loss, a lost final plan and two coordinators that are alone.
Under each of 20 single faults with three banks, a commit must stay reachable from every state.

| Bounds | States | Under the rules of 0c1e8b0 |
|---|---|---|
| Partitions | 22,840 | A false loss |
| Three banks | 20,984 | Not searched |
| Restarts | 34,015 | Not searched |
| Restored banks, twice | 64,201 | A fork |
| Emptied banks | 207,425 | A fork |
| Emptied banks in a new run | 1,105 | A fork |
| Emptied banks and a link in a new run | 41,387 | Not searched |
| Lost votes with a known result | 470 | Not searched |
| Any coordinator disk | 9,757 | A discarded chain |
| A coordinator disk of either server | 22,656 | Not searched |
| Two emptied coordinators | 8,853 | A false loss |
| Restored banks with stored votes, added later | 235,412 | Not searched |
| An emptied coordinator and lost votes, added later | 74,061 | Not searched |

It also finds the three mutants of `terms.py` that had survived every test: a loser that stays a candidate, and a rank without `was_elected` or without `is_candidate`.

The first version allowed two commits and both kinds of bank disk in one search, and did not end in 100 s. Checking the commit after the last allowed one, and one kind of disk at a time, made it fit.
Three banks with a bank's disk fault did not end in 60 s, so the searches with disk faults have one bank, which is a majority as the first of two banks is.
The model has no rewinds or pending records, only one search has bank replicas, and its handshake has only one intermediate state.

**Wrong guess:** that a bank must also make each coordinator forget its earlier votes when it restarts. A linked pair has not asked for votes in its term, so none is in flight.

## What remains

A chain can still fork if both first coordinators and the banks are emptied and the standbys are late, which equals a new run.
Rule 1 then keeps the replaced records, and stops their coordinator with an error when it returns.

By reading, two different banks that are each restored during an election could also elect a second coordinator at each server. The model is too small for that.

Two schedules wait for an operator. [Each equals one in which a takeover loses steps](bugs/election-waits-for-an-operator.md).

A bank's replica with an earlier run's directory and the same run ID still halts a run, because it equals a replica that alone remembers what both servers have lost.
A random default ID was not added, because parties that each write the consortium file would get different ones.

`tests/simulation/test_election_limits.py` has an expected failure for each wait.

## Costs

The longest gap in seconds, with 3 banks over emulated `regional` links, alternating the two versions. The load average was between 50 and 85 on 32 cores, so the runs cannot show a difference below about 0.3 s.

| Fault | 0c1e8b0 | Now |
|---|---|---|
| The active orchestrator's machine, with resets | 0.68, 0.97, 1.05 | 0.68, 1.11, 0.88 |
| The active helper's machine, in silence | 1.72, 1.65, 1.97 | 2.00, 1.92, 1.60 |

Each run had the reference's digest. The simulation has no such noise. These are single runs with a fixed one-way latency of 5 and of 30 ms:

| Fault | 0c1e8b0 | Now |
|---|---|---|
| The active helper is killed | 0.39, 1.55 | 0.40, 1.31 |
| It is isolated | 1.30, 2.35 | 1.27, 2.19 |
| Its standby is killed | 0.13, 0.69 | 0.08, 0.69 |
| Its standby is isolated | 0.84, 0.84 | 0.84, 0.93 |

The last row shows the extra round trip to the banks. The smaller gaps were not traced, and may come from the moment of the fault within a step.

In the runs with emulated links, the median gap between commits was 0.17, 0.26 and 0.29 s before, and 0.26, 0.28 and 0.18 s now. A commit has no new message or fsync.
The final rules passed 100 further combined schedules of the simulation, and four small jobs on real processes with 58 emulated power losses, whose models were the reference's.
[Separate machines](release-rates.md#standbys) later gave the rates and gaps of the main job's model.
