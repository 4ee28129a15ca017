# The time of a takeover

## The problem

On `regional`, the silent loss of the active orchestrator's machine, with two workers, gave a gap of 3.02 s, and a power loss 1.73 s. The limit
is 3 s and the goal 1 s. In the simulation, a coordinator and the other server's worker together cost up to 4 s.

`benchmarks/machine_faults.py` gives each machine its own emulated link, and drops that link's packets. A log of every control message of one
takeover at 7680aa2, with 6 banks, showed these waits in series:

| Until, in seconds | Wait | Now |
|---|---|---|
| 0.81 | The standby's silence timeout | 0.8 to 1.5 s, by the link's history |
| 1.11 | Its delay of 0.2 s, rounded up to a poll | 0.1 s, on a timer |
| 1.14 | The election | Unchanged |
| 1.19 | Two handshakes with the helper in a row: for its role, and for the session | The standby watches the helper's roles in advance |
| 1.21 | The helper's wait of 1 s for the old orchestrator's answer. It overlapped the others, and would have been the longest next | The hello has the term, and a higher one replaces the connection at once |
| 1.32 | The banks' reconnection: five round trips | Unchanged |
| 1.75 | The grace period for the lost machine's workers | It ends once the other server's workers cannot reach them either |
| 2.37 | The retry, without material sent ahead | Unchanged |

Reloading the shards was a wrong guess: they left 10 to 30 ms after the proposal, long before the banks' rows arrived.

## Decisions

**The timeout adapts.** It is four times the longest recent silence, which counts half after 5 minutes. No rule of `terms.py` changed.

Wrong guess: that this makes a range of 0.45 to 1 s safe. 7e8dc21 has that range, and **all figures below are from it** unless they say otherwise. Then, in one of
three runs with the orchestrator's machine at a third of its speed on an overcommitted host, the two coordinators lost each other without a fault.
So the minimum is 0.8 s again, which adds 0.35 s to each silent loss, and the maximum is 1.5 s. That run was not repeated with the new range.

**Workers' testimony instead of a shorter grace period.** A worker that is missing at a new coordinator is either lost or still reconnecting. The other
server's workers can tell, because their connections to it outlive the takeover. Their coordinator has them probe as soon as its own peer
leaves a ping unanswered, so the reports exist when the session starts. The rule applies only after an election. After a restart of a whole
server, the workers that are still starting look the same as lost ones.

**The step time from the log.** A session assumed steps of 2 s until its first, so a silent worker got 3 s. That protects a new process's slow first
step, and after an election the workers are not new. The median of the last 15 commit gaps then replaces it.

**Sums were downloaded twice.** After a change of members, a bank stopped waiting for the workers' sums of every step that it had heard of, which includes
the retry and the steps announced after it. Among 60 banks, the orchestrator then sent its half of a sum 74 to 84 times per fault. A bank now waits
again from the first step to which it sends a term.

Not built: a spare connection from each bank to each coordinator. It would save three of the five round trips, 60 ms on `regional` and 240 ms on
`continental`, but a half-open spare would delay an ordinary restart.

## Measurements

The longest gap in the simulation, with three workers per server. The orchestrator is lost; the helper's figures are within 0.2 s.

| Coordinator | Also lost | 7680aa2 | 7e8dc21 |
|---|---|---|---|
| Silent | | 1.36 | 0.78 |
| Killed | | 0.47 | 0.33 |
| Silent | Its own worker | 1.78 | 0.81 |
| Killed | Its own worker | 0.89 | 0.32 |
| Silent | A silent worker of the other server | 4.03 | 1.05 |
| Killed | A silent worker of the other server | 3.31 | 1.03 |

So the shorter delay alone gains 0.14 s, the timeout 0.44 s more, the workers' testimony 0.4 s, and the logged step time about 2 s.
With the minimum of 0.8 s, the last column is 1.14, 0.30, 1.11, 0.32, 1.41 and 1.05.

On a quiet 32-core machine, in turn: 14 banks, batches of 4,096 and 8 workers per server on four emulated machines. The median step took 0.34 to 0.43 s,
twice that of separate machines. Every digest was right, and no run had a needless takeover or exclusion.

| Lost machine | 07900ab | 7e8dc21 |
|---|---|---|
| The orchestrator's, in silence | 2.74, 2.67, 2.50 | 1.79, 1.47, 1.48 |
| The helper's, in silence | 2.36, 2.45, 2.29 | 1.29, 0.97, 1.43 |
| The orchestrator's, killed | 1.93, 1.76, 1.98 | 1.39, 1.11, 0.90 |
| The helper's and one of the orchestrator's worker machines, in silence | 2.53, 2.43, 2.14 | 1.67, 1.87, 1.93 |

**The goal of 1 s is missed.** The floor is about 1.05 s until the proposal, plus the part of a step before the fault and a retry of about 1.5 steps.
With steps of 0.17 s that predicts 1.45 s. Nothing was measured on separate machines.

**Sixty banks** had the links of `continental` and batches of 2,048, on a host with a load average of about 150. From step 2 on, all eight server machines ran for half
of the time. In 45 steps of 1.5 s, no takeover or exclusion was needless. A worker machine's silent loss then cost 3.65 s, and the orchestrator's 3.82 s. The digest was right.
At such step times, a worker's timeout of 1.5 steps is the largest part of its gap.

## The independent test

Each simulated schedule aimed pauses of about one timeout, one-way partitions, split banks, kills and power losses at the coordinators, often at both servers at once.
The faults followed a top-up, an early sum or a bank's pause. The jobs were `wait`, `defer`, private with either policy, and 14 banks with top-ups.

| Code | Schedules | Terms begun | Top-ups | Violations |
|---|---|---|---|---|
| Before | 60 | 340 | 53 | 3 |
| After the fixes | 150 | 765 | 120 | 0 |

No schedule had two coordinators of a server alone, or lost a confirmed record. 120 further schedules of private jobs without standbys passed.
On real processes, three jobs with about 30 rounds of stops and kills each ended with the reference's digest.

| Find | Fix |
|---|---|
| A private job [committed a random gradient](bugs/closed-streamed-attempt.md) after a session's end | See there |
| After takeovers at both servers, a bank unmasked two sums of one step. The manual stated that limit, but one event can cause both takeovers | The standby fsyncs each final plan before the workers send their seed |
| A blocked write of a final plan did not count as a blocked disk, so it could stop training without a takeover. Found by reading | It is among the ledger's pending writes |
| The short waits for workers applied as long as a coordinator was elected. A new run without its standby excluded starting workers after 1 s instead of 15 s, and so did a server's restart long after a takeover | A coordinator announces `is_taking_over`, from the loss of the other one until the next step |
| The mutant "the shorter chain becomes active" was found only if the two coordinators met before an election | Its test cuts both off from the banks. It detects the mutant with each of 9 seeds |

The plan has its own message. In a `RecordBatch`, it would wait for the standby's fsync of the step's payloads. It adds a round trip to the standby before
a bank's early start, and only under `defer`. That cost was not measured.

A replaced orchestrator can log the exclusion of a worker that has already left it. That event has no effect on the new session.
A real loss counts as a recent silence too, so the timeout is 1.5 s for some minutes after the lost coordinator returns.

[Restored banks](bugs/lost-votes-second-coordinator.md) stay a known issue. A bank could ask the other server for its chain's length before it votes.
But it must also vote while that server is unreachable, so a partition would restore the fault.
