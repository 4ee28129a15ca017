# Standby coordinators

The sections before [What the port changed](#what-the-port-changed) describe the unreleased commit 05ad4cc, and their paths refer to it.
The port replaced its design, and [later rules](election-rules.md) cover banks that lose their disks.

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

A term names the active pair and the arbiter. `coordinator/standby/terms.py` has them without I/O.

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

The tests were written apart from the code. Of the first 300 [simulated schedules](simulation.md#standbys-and-lasting-faults), 66 failed.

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

`tests/unit/coordinator/test_terms.py` has 8 mutants of the rules, each of which forks or loses a record within 200 schedules.
`tests/simulation/test_standbys.py` has 9 more for the whole nodes, and the remaining case above.

Random schedules leave out three double faults that halt by design: that case, a survivor that loses its disk between its request and the
new pair's first synchronization, and damage on the survivor that is noticed only after a takeover. The replaced coordinator's directory
still has the records then.

## What the port changed

The port had to fix a forged term, a stale pair, a second export and a doubled plan limit, and to survive the loss of both active
coordinators. The first three and the last have one cause: a standby lagged by up to 0.5 s, and took the missing records from the *other*
server, which also decided when it became active. No check on top of that design removes the cause, so the design was replaced.

### Options

| Option | Result |
|---|---|
| Keep the arbiter, and authenticate terms | A signature shows who created a term, and the deviating server may create one. The standby would still lag |
| Synchronous standbys, and a majority of the four coordinators | Losing both active coordinators and losing both standbys look like the two sides of one partition. At most one of the two could continue |
| Synchronous standbys, and the other server as each server's witness | A deviating witness tells the active coordinator to continue alone, and its standby to take over. That is the forged term again |
| Let the standby store the record as pending | The other server can make a pending record disappear with `refuses_pending`, also one that the active coordinator has released |
| **Synchronous standbys, and the banks as each server's witness** | Chosen |

The first design rejected the banks because one with two replicas can be on both sides. That holds for a bank's *participation*, but a vote
can be limited to replica 0. The rejection of a synchronous standby ("a lost one would need a membership change") falls with it: dropping
a standby and replacing an active coordinator are the same election.

Each server now fails over by itself, and to every other party a takeover is a restart at another address. So the pledges, the handover of the
arbiter and the fencing between the servers are gone, and `Coordinator` is simply created again for each period of activity.

### The argument

A coordinator confirms a record only if the other one has stored it, or while it is *alone*. At most one is alone:

1. In one term, a bank votes once, and two majorities share a bank. So at most one is elected.
2. A term begins only after the other coordinator has durably left every earlier one. Votes that it had collected there no longer count.
3. A standby becomes a candidate only after the active coordinator has stopped being alone, and it then has every confirmed record.

A disk can be an old backup, which breaks 2 and 3. The banks cover that: they store each term that they hear of, and refuse a candidate
whose chain is shorter than their head. If the two coordinators meet, the longer chain wins, so a restored one never overwrites its standby.

| Defect of 05ad4cc | Now |
|---|---|
| A forged term | The other server sends nothing that a term depends on |
| A stale pair | A stale coordinator gets no votes. Only the loss of every current disk of both servers loses a step, as without standbys |
| A second export | Records have tags, and the standby holds an export before its server releases a seed of it |
| The plan limit | Plans are not copied at all. Each session of the helper already takes the open step's plans from the banks' hellos |
| A rewind halted the standby | It moves its chain to `damaged/`, and copies the new one |
| The audit accepted any two complete chains | A standby's chain counts only as a head |
| A second takeover took 5 to 8 s | The timeout doubles only while no step commits, not for a minute after each takeover |

**The costs.** A standby that was down or catching up cannot take over without an operator, which 05ad4cc's could. A broken link between the
two servers' active coordinators causes no takeover. Losing a standby pauses commits for up to 0.9 s, and needs most banks' replica 0.
The copy grew from 1.2 to 3.3 MB per step, and a commit waits for one more fsync at each server. Payloads leave when they are staged, so
the commit itself waits only for the record.

### Faults that the simulation found

| Fault | Fix |
|---|---|
| A second takeover took 4.1 s after a power loss. The clients' idle connections to the returned coordinator were still half-open | A new term at one coordinator makes each client reconnect to the other |
| The helper was lost just as the banks exited, and its standby waited for their votes forever | The banks stay until the helper has acknowledged the end, for at most 5 s. A standby that knows the final record announces it without votes |
| A synchronization confirmed a record from the other server before the standby had it, in 2 of 20 random schedules | It is stored as pending, copied, and then confirmed |

Wrong guess: a mutant that confirms without waiting would lose a step if both active coordinators died after a commit. The standby
caught up too quickly, and the banks' heads would have turned a loss into a stall. The tests therefore check the invariants directly.
`tests/simulation/test_standbys.py` has nine mutants, and each violates one.

### Measurements

One 32-core machine that other work kept busy, at load averages of 34 to 37. The benchmark job had 14 banks, 300,000 rows and 2 workers per
server. [The manual](../docs/standby-coordinators.md#how-it-works) has all 12 gaps: 0.37 to 1.02 s after `kill -KILL`, and 0.90 to 1.82 s after `kill -STOP`.
Each is one sample. A private job that lost both active coordinators to `kill -STOP` for good had a longest gap of 1.97 s, and the reference's digest.

The cost without faults is **not established**. Three alternating pairs of 120 steps gave 171, 142 and 154 steps per minute without
standbys, and 215, 182 and 98 with them, all with one digest. The load average rose from 57 to 102 meanwhile. Nothing was measured on separate machines.

The final code passed 200 further random schedules with two standbys, and 118 of 120 with mixed deployments. In the other two, the fault
injector took a single standby for its own duplicate coordinator, and stopped the active one for good while that standby was down.
