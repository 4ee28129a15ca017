# Membership of workers and links

The sections before [the port](#the-port) describe commit 05ad4cc, which was never released. Their paths refer to that commit.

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

## The port

05ad4cc replaced the banks' stall detection, the retry status and the replica ranking by one table of links. Since then, those had gained
the fixes of several bug entries. So the port keeps them, and puts membership beside them.

| Part | 05ad4cc | Now | Reason |
|---|---|---|---|
| State | A set chosen anew for each plan | A set with a version, which one method changes | Any removal fails all open attempts, so no attempt needs its own list of nodes |
| A bank's links | Separate probes and reports | Two lists in its `Pong`. The orchestrator applies those that name members | The lateness detector is unchanged, and no bank gets a further message |
| A reset link | Named in the `Failure`, with a backoff per link | Reported before the `Failure`, with a delay per worker | One mechanism less |
| Rejoining | When the backoff ends | Once its links have worked for the delay, and no bank reports it | A bank's connection can stay silent after the servers' have healed |
| More than 32 banks | A bank connects when an attempt needs it | `Members` tells every replica its collectors | A spare replica would otherwise wait 2 s for each sum |
| A new run | Starts with the first pair | Waits up to 15 s for all workers | On a loaded machine, a worker started late and a run of 3 steps ended without it |

**The timeout.** 05ad4cc waited two step times, and up to four after any node's late answer, and aborted 1.5 to 1.7 s into a partition. Now
a late answer raises only that worker's timeout. The base is the larger of 1.5 step times and what the 1.5 s target leaves after a retry.
So a job with tiny steps, whose retry is cheap, tolerates a stall of 0.85 s. With steps above about 0.35 s, the target is out of reach: the timeout
and a retry take about four step times.

Considered and not built: TCP's acknowledgements tell a lost machine from a busy process. But a stopped process and a proxy
acknowledge too, so the other timeout has to meet the target anyway.

### Wrong guesses, found by the tests

| Fault | Fix |
|---|---|
| After all of the helper's workers had paused, their coordinator's report was withdrawn first. The other server's stale report then cost it a healthy worker | After any time without a pair, the others get 0.5 s |
| Two workers that were cut off together were pinged in different polls, and cost two aborts | Beside a silent worker, 0.15 s without an answer counts |
| With a ping after 0.2 s of idleness, a partition cost 1.57 s at steps of 0.24 s | 0.1 s |
| A bank's closed link to a member made it unready but not stalled, so it counted as starting for 15 s | It is both, as before |
| After a release without a bank, a restarted orchestrator took one worker of its own as enough to add the validation, and waited without end for the helper's | It needs a pair |

### Measurements

`benchmarks/emulated_job.py` with 4 banks, 4 workers per server and `--machines 4`, 120 steps. The host had 32 cores and a load average
of 40 to 80, so **the rates vary by a factor of two** and only the gaps and processor times mean much. Every digest was right. `stop` is SIGSTOP.

| Fault | Tree | Longest gap in seconds | Steps per minute before, after |
|---|---|---|---|
| `stop` of one worker, and later `kill` of one at the other server | This | 0.99 | 380, 337, then 474 |
| `stop` of one worker | This | 1.00, 1.09 | 257, 263 and 344, 255 |
| The same, in turn | 05ad4cc | 0.59, 1.10 | 375, 383 and 184, 298 |
| One worker stopped for two thirds of the time, 240 steps | This | 0.28, no abort | 488, 562 |

So with these short steps 05ad4cc was no slower; its 2.1 to 3.1 s came from longer steps on separate machines. Whether 85% of the rate remains
cannot be told from these runs.

**The probes' cost.** Processor seconds of all nodes in runs without a fault, start-up included, in two rounds. No run had an abort.

| Tree | First | Second |
|---|---|---|
| Before membership | 88.7 | 96.2 |
| With membership | 93.9 | 99.5 |
| The same, without the `Echo` messages that measure a machine's speed | 87.8 | 94.0 |
| 05ad4cc | 87.1 | 98.3 |
| 05ad4cc without link probes | 97.8 | 102.4 |

Removing 05ad4cc's link probes saved nothing, so at this size they do not explain the 50% more processor time that it once used on the emulator
with 14 banks and 8 workers. `Echo`, which 0.2.0 has too, cost about 6%. Membership's 3% to 6% is within the drift of the load.

### Known issues that this does not fix

- **A silently cut link to a bank** still takes 2.5 s to detect. That time is a tolerance, and not a lack of probes. With a ping after 0.2 s and
  a stall timeout of 1 s, six tests of short partitions got needless aborts, and the test of a 2 s failover still failed.
- **A busy loop** still keeps its connections. A worker in one no longer stops training, unless it is its server's last.
