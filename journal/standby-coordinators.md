# Standby coordinators

The sections before [What the port changed](#what-the-port-changed) describe the unreleased commit 05ad4cc, and their paths refer to it.
The port replaced its design.

## The problem

At 6bd944d a lost coordinator stopped the run until an operator replaced it. Each server already holds the other's log, so a standby
needs no shared storage. The first design was one sentence: the other server admits one of the two, and fences the other.

That forks. Call the coordinators O0, O1, H0 and H1. If only the link O0-H0 fails, O0 admits H1 and H0 admits O1. Each pair has
every committed record, so no bank's head contradicts either, and with bank replicas both can commit the next step.

## Options

| Option | Result |
|---|---|
| A third service, such as etcd | A third operator that both must trust for availability. Rejected |
| Let the banks choose | A bank with two replicas, or a deferred one, can be on both sides |
| A majority, three of the four | Safe, but after O0 is lost for good, the loss of H0 stops the run although O1 and H1 are healthy |
| Only one server may ever fail over without an operator | Halves the feature |
| Dynamic voting, in which the pair registers and removes standbys | Correct on paper. Every change is two durable writes on two machines, and I found a fork in each of two drafts, when a crash fell between them |
| **One standby per term is the arbiter, and alone creates the next term** | Chosen |

## The rules

A term names the active pair and the arbiter. `coordinator/terms.py` has them without I/O.

1. An active coordinator that has lost its partner asks the arbiter for a takeover. It may ask only if this process has synchronized
   its chain while it was active, and has missed no term since.
2. The arbiter creates the next term for the first request, and fsyncs it before it tells anybody. The requester stays active.
3. The new arbiter is the requester's own standby, because the replaced coordinator is probably dead. So both servers can fail over, one after the other.
4. A coordinator ends its session before it starts one with another partner.

Each term has one successor, and consecutive pairs share a node that has every committed record and serves one session at a time.
So the pairs form one sequence. No rule depends on a clock: a paused coordinator cannot commit because its partner no longer answers it.

**A lost arbiter** would make the other standby useless, which would make a second standby a risk to the first. The pair can hand
the role over: the helper durably pledges never to request a takeover in this term, and the orchestrator then creates the next one.

**An arbiter that lost its disk** could create a second successor. Marking the disk does not help against an old backup, so the rule is in
memory: a new process arbitrates only once it has heard both active coordinators, or all coordinators but the lost one. The second
clause lets a standby that starts after the failure take over.

**What remains** is a coordinator that loses its disk, and then reaches only coordinators that never heard of its newest term. They
form a stale pair, which halts as soon as it meets a bank replica that has seen a later commit. To commit, it would need a stale replica
of every required bank. The coordinators cannot close this. What they see equals a standby that starts after a failure, or the restart of
the last two coordinators, and both must work. Requiring three of four at each start would close it for one lost disk, and lose those two.

If both active coordinators are lost at once, the run stops. Neither standby can know that it has the last commit, and nor can a restarted
coordinator. One that was only paused or cut off can.

## Following the log

| Option | Result |
|---|---|
| Copy nothing | A takeover copies every record and up to two checkpoint intervals of sums, and grows with the run |
| Copy every payload of every step | 3.3 MB per step of the main job, of which the state and gradient are obsolete one step later |
| Make the standby part of each commit | A slow standby would slow the run, and a lost one would need a membership change |
| **Every 0.5 s, copy the new records and their released sums** | Chosen. 1.2 MB per step. A takeover copies the newest state and the last half second |

The takeover itself is the existing synchronization of two chains, so the follower's correctness does not matter for safety.

Workers and banks keep an idle connection to the standby, which answers `Serving` with its term once it is active. Trying the addresses
only after a failure would leave them on a replaced coordinator that they can reach and that has not heard of the new term.

## Faults that the tests found

The tests were written apart from the code. Of the first 300 [simulated schedules](unreleased/simulation.md#standbys-and-lasting-faults), 66 failed.

| Fault | Found by | Fix |
|---|---|---|
| **Lost steps.** "Has every record" was stored in `term.v1`, so it survived an old backup or a corrupt database. That coordinator replaced the only holder of the log | 3 of those 300 | The flag is in memory. The cost: a restarted coordinator cannot replace a partner that it has not met |
| **A second setup record.** An empty coordinator took a standby without records for a new run. The first fix asked the banks for heads, but they lack one until the setup's release | Reading; then 1 of 4,000 and 1 of 10,000 | A new run is in term 0, and every bank says that it has never had a session |
| A term or pledge was used although its write had failed | Reading | The step is undone, and the coordinator reports a disk fault |
| A withdrawn request left its pledge, which ruled out a handover. Beside the helper's opposite pledge, it made the orchestrator irreplaceable | Reading; 1 of the 300 stalled after the orchestrator's loss | The arbiter renews the term |
| A coordinator that skipped a term kept its session, never synchronized again, and so could request no takeover | 9 of 12,000 schedules of `TermMachine` alone | It starts a new session |
| A full disk caused no takeover | A scripted run | The session's error counts as a disk fault |
| The helper's standby never exited, because only a session answered its requests | Most of the 66 | The active coordinator also answers after the end |
| After a takeover at the end, the new orchestrator waited for banks that had exited | A scripted run, and 1 of 185 schedules with two standbys | Banks exit after the standby has the end, or after 1 s. A replaced coordinator passes the end on |
| A standby that missed `Finish` did not notice that it had the export | 2 of 10,000 | Each copy wakes the shutdown |
| The standbys exited without the failed range check | A scripted run | They get it before `Finish` |
| The helper's standby lacked the deferred plans, so a takeover allowed two more for an open step | Reading | The helper sends them before it accepts an attempt. They are not acknowledged, so the limit can still double while its two coordinators are disconnected. Refusing all deferred plans after a takeover would wait for a bank that is already deferred |

`tests/coordinator/test_terms.py` has 8 mutants of the rules, each of which forks or loses a record within 200 schedules.
`tests/simulation/test_standbys.py` has 9 more for the whole nodes, and the remaining case above.

Random schedules leave out three double faults that halt by design: that case, a survivor that loses its disk between its request and the
new pair's first synchronization, and damage on the survivor that is noticed only after a takeover. The replaced coordinator's directory
still has the records then.
