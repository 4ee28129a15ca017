# Membership of workers and links

This entry describes commit 05ad4cc, which was never released. Its paths and links refer to that commit.

## The problem

At 6bd944d every attempt waited for every worker. With one of eight server machines off for 30 s, nothing committed for 32 s, and a
partition of 20 s cost 21 s. Three link faults stalled the run while both coordinators said `training`: a bank cut off from one worker
before a session's first step, a link that reset on every large message (67 aborts in 30 s, always with the same replica), and a partition
between two of the helper's workers.

The causes were separate mechanisms with separate gaps. A worker reported one bit, whether it had all its links. A bank reported two bits in
its `Pong`, which counted only after a first step. Nobody pinged the links between workers.

## Options

| Option | Result |
|---|---|
| A health bit per worker | Cannot say which end of a cut link to drop. Both ends report themselves unhealthy, and with one bad worker all do |
| A deadline on the step, then drop whoever has not finished | Every unfinished node waits for the culprit, so they all look alike. [Slow banks](slow-banks.md) rejected it for the same reason |
| Each server chooses its own members | A link between a bank and a worker needs the choice of the replica too, which only the orchestrator has |
| **Nodes report their links, and the orchestrator picks a set with no faulty link** | Chosen. A dead worker, a flapping one and all three link faults are one case |

The set is the attempt's `worker_weights`, which every party already checked and which is part of the attempt's ID. So there is no
second membership protocol, and a returning worker gets its shards by the existing shard move.

The largest such set is a maximum independent set. Removing the node with the most faulty links first can end with no pair although one
exists, so the choice is constructive: the best pair first, then every worker that adds no faulty link.

## Details that were not obvious

- **Pings only while an attempt is overdue.** Pinging all links at 0.1 s would add an estimated 20 messages per worker and step to about 250.
  Only the coordinator pings all the time, so a lost machine is found sooner than a lost link.
- **A reset link is up again before any report.** The `Failure` therefore names the link, which is then avoided for 1, 3, 9, 27 and 60 s.
- **A machine has two workers**, whose timeouts can fall in different ticks. An abort counts every reported link as failed, so it costs one retry.
- **A server's outage is not the bank's fault.** Otherwise a restarted worker would make every bank change its replica or be deferred.
- **The step time comes from the log** after a restart. With the old initial 2 s, the first timeout after a takeover would be 4 to 6 s.
- **A bank waited 2 s for a sum** that a dead worker had sent only to its coordinator. An abort now ends that wait.
- **With more than 32 silos the weights are 0 or equal.** Each change makes most silos open new connections.

## Measurements

`regional` at be14bd3, one run of 450 steps with standbys, each machine lost for good and in addition to the earlier ones. The digest was right.

| Fault | Gap in seconds | Steps per minute before, after |
|---|---|---|
| Power loss of a worker machine of the orchestrator | 0.74 | 342, 349 |
| Power loss of the orchestrator's coordinator | 1.09 | 349, 386 |
| Silent partition of the helper's coordinator | 1.26 | 386, 369 |
| Silent partition of the second largest bank's first replica | 0.54 | 369, 346 |
| Silent partition of a worker machine of the helper | 0.81 | 346, 325 |

A worker's gap is about 0.45 s of detection and 0.35 s for a step without material sent ahead. The goal of 0.5 s would need a timeout near
one step, and single steps on these machines take over three times the median without any fault (p99 0.52 s, median 0.16 s).

## Faults that the tests found

The tests were written apart from the code. `tests/simulation/test_membership.py` and `test_status.py` script one fault each.

| Fault | Fix |
|---|---|
| A step without one bank's rows readmitted a worker that this bank could not reach. Its next step then aborted: up to 4 aborts in 16 steps for one cut link | Every bank that is not late counts in the choice |
| Once both ends had reported a link, the excluded end changed, and the shards had to cross that very link | A member wins the tie |
| A session's start counted as an outage, so for 6 s no silent link was held against a bank: a gap of 4.6 s with a healthy replica. It also hid that older tests of partitions no longer described the planner | Three steps end the grace period. A link that is silent from the session's start still costs up to 6 s |
| Failures within a backoff were ignored, so a bank whose link resets was deferred only after it: 10.2 s in a new run | A second failure counts if its attempt was planned after the first |
| Without a spare, a healed link stayed in its backoff, so status could name a bank that was serving | A served step ends the backoff |
| Without a spare, a link that resets still cost two aborts per second | The delay grows to 2 s |
| Sums that a worker still sent over a one-way cut counted as answers, so the bank was used again after 0.3 s | After 0.4 s of silence, only a `Pong` counts |
| A replica that reconnected was chosen again, because its closed link had a new timeout | A closed link counts at once in the choice between replicas |
| A bank that paused while a server was down cost an abort afterwards | Replicas are probed while no attempt can open |
| No `caught_up` event for a bank that had been cut off | It is logged |
| After a long wait, the first retry's banks and then the helper were named and logged as stalls | An attempt must be old itself |
| A restarted orchestrator said `training` for 20 s, also while every attempt failed | It takes the step time from the log, and reports three failures at once |
| With a server's disk full, banks said `connecting` and named nobody | The coordinators tell them |

**Noise.** Every simulated process stalled for 50 to 300 ms, on average every 3 s. Each row is 750 steps, with three workers per server and
two standbys. No term changed.

| One-way latency, up to | Policy | Stalls | Aborts for a late bank | For a worker or a link |
|---|---|---|---|---|
| 10 ms | `wait` | 304 | 1 | 0 |
| 10 ms | `defer` | 450 | 28 | 1 |
| 40 ms | `wait` | 810 | 1 | 0 |
| 40 ms | `defer` | 1,227 | 6 | 0 |
