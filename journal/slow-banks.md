# Deciding that a bank is late

## Problem

A 2 s pause at one of 14 banks stops every step. A replica or a deferred plan can take over, but only
after the orchestrator gives up on the attempt. The commit gap is the time to that decision plus one
whole step. With 300 ms steps and a limit of 1 s, the decision must come within about 0.55 s of the
step's start. A wrong decision wastes a step, and under `defer` it also changes the batches.
[deferral-plans.md](deferral-plans.md) covers the plans themselves.

## Options

1. **A deadline on the step.** The first version: a silo that has not reported Done at 2.5 median
   step times is late, until it applies a record. It cannot tell a paused silo from one that waits
   for a paused worker, and a silo with one paused child process clears itself by applying records.
2. **Probes** (chosen). The orchestrator pings the participants, and a silo answers once all of its
   processes have. Only a missing answer makes it late.
3. **Hedging**, where both replicas compute every step. Not built: it doubles the workers' row work
   and the banks' uploads when nothing fails.

The table is from the model in `tests/simulation/pauses.py`, which runs the real policy on a
simulated clock with 6 banks. Its split of a step into phases is an assumption, so it ranks the
options and does not predict a deployment. The deadline rows are a re-creation of option 1 in it.
Gaps are the worst over 40 pause times within a step and both remedies. Server columns count aborts
over ten pauses of 1 s. The slow bank runs a fifth of the time, in periods of 0.25, 1 and 3 steps,
in a run of 500 steps under `defer`.

| Policy | Gap, 80 ms steps | Gap, 300 ms steps | Worker pauses | Orchestrator pauses | Slow bank's aborts |
|---|---|---|---|---|---|
| Deadline of 2.5 steps | 2.07 s | 2.27 s | 7 | 4 | 53, 53, 41 |
| Deadline of 1.5 steps | 2.07 s | 2.27 s | 7 | 4 | 54, 54, 47 |
| Probes | 0.28 s | 0.82 s | 0 | 0 | 0, 0, 1 |
| Probes from 1.25 steps, not 0.75 | 0.32 s | 0.96 s | 0 | 0 | 0, 0, 1 |
| Probes, but no watch after Done | 2.08 s | 2.29 s | 0 | 0 | 0, 0, 1 |
| Probes, but no adaptation to slow answers | 0.28 s | 0.82 s | 0 | 0 | 0, 0, 80 |
| Probes, but no cap on a clock tick | 0.28 s | 0.82 s | 0 | 0 | 0, 0, 1 |

- **Done does not mean delivered.** A paused process keeps whatever the kernel had not yet accepted
  of its last upload. That one case causes the 2 s gaps in the table. So every participant is watched
  until the record is computed.
- **Early probes** gain 0.14 s at 300 ms steps. They cost a ping and an answer per replica in almost
  every step, so they are used only where a remedy exists and there are at most 64 replicas.
- **The timeout adapts** only to answers that came too soon for a retry to gain anything (the timeout
  plus two steps). Learning from a 2 s pause would hide the next one.
- **The cap on a clock tick** was meant to stop the orchestrator's own pause from making silos late.
  The simulation shows no gain, because the queued answers are read before the next decision. It
  stays for a pause of a whole host, where no answers are queued. That case is not measured.

With a random bank paused for 2 s in every 10 s, the simulation keeps these shares of its throughput:

| Steps | `wait` | Replica | `defer` |
|---|---|---|---|
| 80 ms | 80% | 98% | 98% |
| 300 ms, 20 ms round trips | 80% | 96% | 96% |

## What went wrong

- **Validation looked like a pause.** The first probes gave a validation twice a step's timeout. Two
  passes over 360,000 rows with 28 silo replicas, on 32 cores at a load average of 55, had answers
  of up to 0.39 s and 2 needless aborts. Those answers also raised the timeouts of later steps. The
  timeout now grows with the holdout size, and its answers teach nothing: the same run had no abort.
- **Retries could go on forever.** Work that blocks any replica's event loop for longer than the
  timeout moves between two replicas, each recovering in time for the next retry. A simulated test
  confirmed it. Each retry of a record now doubles the time before the next.
- **The first deferral was slow.** Gaps under `defer` were 0.40 and 0.46 s in a run's first pause,
  and 0.31 s in its second. The first deferred plan computed the row counts of up to 600 steps, at the
  orchestrator and then at every silo. Keeping those totals current cut that plan from 39 to 50 ms to
  under 1 ms, for 0.05 ms more per step and 23 ms at the first.
- **Healthy banks were deferred after a coordinator's restart.** A session's first step was planned once
  every bank had said hello, but a bank counts as late until it subscribes, a round trip later. One run
  on separate machines deferred 3 to 6 of 14 banks in that step. The first plan now waits up to 1.2 s for
  the subscriptions. On one host, the test reproduces it only with one subscription delayed.
- **Wrong guess: a slow replica is always replaced without an abort.** At 300 ms steps and a fifth of
  the speed, one answer exceeded the timeout before the timeout had adapted. The cost is one abort.
- **Deferral ends sooner than `max_deferred_steps` suggests in a short job.** A test with 60 steps
  and a bank with 60% of the rows blocked at step 26, because the debt could not have been repaid.

## A server's outage counted as a bank's lateness

On separate machines, one healthy bank was deferred for two steps after a worker machine was replaced.
It had answered every ping for 43 s, but as not ready, since it could not reach that worker. The plan
was made as soon as the workers had paired, and its successor with it, while the bank was still in
its reconnection backoff.

| Option | Outcome |
|---|---|
| Stop the detector's clock during an outage | Rejected: a bank that really paused meanwhile would cost a timeout and a retry afterwards |
| Clear all probes when the workers return | Rejected for the same reason. Also, the timeout can be 0.08 s, less than a backoff |
| **Chosen:** during an outage and for 1.2 s after it, an answer that lacks only the worker connections restarts the probe | A bank that is silent, behind or without its tables is still deferred in the first plan |

The cost falls on a bank that answers but cannot reconnect: it is deferred 1.2 s later. The simulation
requires the next commit within 2 s even then.

Reading for other waits on a server found a second case. The 1.2 s wait for subscriptions began when the
orchestrator had seen every bank, but banks also need the helper's welcome. If that came later, the first
banks to subscribe formed the plan. The wait now begins at the first subscription.

Each case has a real-process test that fails without its fix. Not covered: a worker that reaches its
coordinator and its peer but no bank looks like a fault of those banks.

## Real processes

Single runs of `benchmarks/stragglers.py local --rows 400000 --periods 1`, before the change to the
first deferral, on 32 cores that other jobs shared (load average 20 to 26). Each cell is one 10 s
period: steps per minute, and the longest gap. Every pause caused exactly one abort, and the slow
bank none. Every digest was correct.

| Run | No fault | Random bank | Largest bank | One child of it | Largest, 5 times slower |
|---|---|---|---|---|---|
| Replica | 618, 0.19 s | 600, 0.31 s | 594, 0.22 s | | |
| `defer` | 690, 0.16 s | 684, 0.40 s | | | |
| `defer` | 696, 0.15 s | | 660, 0.46 s | 678, 0.31 s | 414, 0.21 s |

`wait`, in three runs on another, idle 32-core host with 2,000,000 rows: 408, 444 and 426 steps per
minute without a fault, and 342, 354 and 342 with the largest bank paused (80% to 84%, gaps of 2.13
to 2.16 s). A first attempt to measure `defer` there assumed 80 ms steps, met 140 ms steps, and hit its
time limit with no output. The benchmark now prints its figures before the replay.

Final runs on the idle host, replica and `defer` alternately, as steps per minute and the longest gap:

| Run | No fault | Random bank | Largest bank | Largest, 5 times slower |
|---|---|---|---|---|
| Replica 1 | 366, 0.25 s | 348, 0.34 s | 354, 0.54 s | 359, 0.32 s |
| Replica 2 | 378, 0.29 s | 354, 0.26 s | 342, 0.49 s | 330, 0.34 s |
| Replica 3 | 414, 0.25 s | 402, 0.42 s | 420, 0.45 s | 426, 0.26 s |
| `defer` 1 | 402, 0.23 s | 378, 0.47 s | 378, 0.51 s | 234, 0.33 s |
| `defer` 2 | 390, 0.26 s | 408, 0.32 s | 402, 0.52 s | 246, 0.33 s |
| `defer` 3 | 444, 0.20 s | 450, 0.27 s | 432, 0.41 s | 246, 0.31 s |

**The 0.5 s limit is missed on that host**, in 3 of 12 pauses and by up to 0.04 s. Its steps take 135 to
165 ms, and the worst gaps are about 3.4 steps, where the simulation gives 2.7 at 300 ms and 3.5 at
80 ms. All figures above are with a minimum timeout of 0.12 s.

`defer` has no measurable effect on holdout average precision over 10 seeds: the mean changes are
-0.003 to +0.002 with standard errors of 0.002 to 0.005. Single seeds move by up to 0.03 in either
direction. [docs/slow-banks.md](../docs/slow-banks.md) has the table.

## Where a gap's time goes

| Part | Duration |
|---|---|
| Until the first unanswered probe | 0.75 steps, or up to one probe interval (0.25 steps) after a later pause |
| The timeout | 0.6 steps, or the minimum |
| Polling and the clock's ticks | Up to about 0.03 s |
| The retry delay | None after a first failure |
| The retry, with no material in advance and a repeated server update | More than one step |

One real run with replicas (the benchmark model, 4 banks and 1 worker on 4 shared cores, 425 ms steps)
had 4 pauses of the largest bank: 0.62 to 0.64 s until the abort (1.5 steps), and 0.44 to 0.53 s for the
retry (1.0 to 1.25 steps). So the decision is the larger part. The benchmark prints both as `abort_gaps`.

Each option alone in the simulation, as the mean and the worst gap in seconds over 20 pause times and
both remedies, with silo work taking 85% of a step:

| Option | 80 ms steps | 150 ms steps | 200 ms steps, 20 ms round trips | Pings per step, 12 replicas |
|---|---|---|---|---|
| Before | 0.281, 0.307 | 0.411, 0.452 | 0.546, 0.560 | 12 |
| Minimum timeout of 0.08 s, not 0.12 s (chosen) | 0.241, 0.280 | 0.382, 0.427 | 0.546, 0.560 | 12 |
| Half the probe interval | 0.280, 0.296 | 0.406, 0.428 | 0.545, 0.560 | 13 |
| First probe at 0.25 steps | 0.254, 0.310 | 0.363, 0.464 | 0.487, 0.608 | 36 |
| Ticks of 5 ms, not 10 ms | 0.280, 0.307 | 0.424, 0.457 | 0.551, 0.565 | 12 |

- **Wrong guess: earlier probes shorten the worst gap.** They shorten the mean. The worst pause comes
  just after an answer near the end of the silo's work, wherever the probes begin.
- The lower minimum added no abort for the simulated slow bank. The gain is about as large as the
  measured miss, so it does not by itself show that the 0.5 s limit holds at 150 ms steps.
- Not built: reusing the update or the other banks' work in a retry. Every mask belongs to one attempt,
  so that needs a new privacy argument, and it can shorten only the retry.

## Tests that had become weaker

To tolerate a loaded machine, the real-process tests raise the minimum timeout to 0.4 s, and the test of
a long validation lost its replicas and its assertion of no abort. (Its holdout also went from 0.95 to
0.9, the most that a job file allows.) That left the default minimum and the validation timeout
untested. `tests/simulation/test_pauses.py` now covers both, and each of these changes makes it fail:

| Planted change | Failing test |
|---|---|
| No validation timeout | Participants that answer in 0.39 s cause no abort |
| A validation's answers adapt the timeout | A pause after a validation keeps the gap short |
| A minimum of 0.03 s | A delay of 0.06 s causes no abort |
| A minimum of 0.4 s | A pause of 0.2 s causes one |

The first version of the validation test passed without the validation timeout. Its standby replicas
were as slow as the serving ones, so no retry could help.

## The first table, on a slower host

These figures were measured with steps of 135 to 165 ms, before the minimum timeout was lowered. On
the host of [the manual's table](../docs/slow-banks.md#commit-gaps-and-throughput), steps take 72 to 96 ms and no gap exceeded 0.28 s. The cause of the
one 2.27 s gap on separate machines is inferred from the set-up; that run's events were not kept.

`python benchmarks/stragglers.py local WORK --periods 1`: the benchmark job with 14 banks and
2,000,000 rows on one idle 32-core AMD EPYC host, with a 2 s pause in a 10 s period. Ranges cover three
runs. Percentages are relative to the same run without a fault, and vary by about 5 points by chance.

| Fault | `wait` | Replica | `defer` |
|---|---|---|---|
| None: steps per minute | 408 to 444 | 366 to 414 | 390 to 444 |
| A random bank pauses: throughput | not measured | 94% to 97% | 94% to 105% |
| A random bank pauses: longest gap | not measured | 0.26 to 0.42 s | 0.27 to 0.47 s |
| The largest bank pauses: throughput | 80% to 84% | 90% to 101% | 94% to 103% |
| The largest bank pauses: longest gap | 2.13 to 2.16 s | 0.45 to 0.54 s | 0.41 to 0.52 s |
| The largest bank is 5 times slower: throughput | not measured | 87% to 103% | 55% to 63% |

With a remedy, the longest gap is up to about 3.4 step times. It exceeded 0.5 s in 3 of these 12 pauses.
These runs had a minimum timeout of 0.12 s; in simulation, 0.08 s shortens such a gap by about 0.03 s.
Each pause caused one retry, and the slow bank and the fault-free periods none. On one host, the standby
replicas share the cores with the other nodes.

## A bank that reaches only the orchestrator

Such a bank answers every probe, so only the 6 s heartbeat timeouts found it. They do not expire together:
in a one-way partition an idle connection still delivers one heartbeat, up to 2 s later. Each timeout aborted
an attempt, and the fourth check measured 9.04 s against a limit of 8.9 s. A finer heartbeat tick had not been enough.

| Option | Outcome |
|---|---|
| Give up every affected bank at the first timeout | Not built. It leaves 6.3 s plus a retry of up to 1.15 s, and nothing says which other banks are affected |
| A shorter heartbeat timeout | Rejected: a server's pause of 3 s would close every connection |
| Report the heartbeat monitor's silence in the Pong | Not built. The threshold must exceed the 2 s interval, and that last heartbeat restarts it: 3 to 5 s by estimate |
| The kernel's count of unacknowledged bytes | Not built. A proxy hides it, and a bank that awaits an answer has nothing in flight |
| **Chosen:** a probed silo pings its idle connections, and reports one without an answer as stalled | One retry, after 2.4 to 3.2 s |

A paused server stalls the same connections, and that must defer no bank. So the timeout for a stall, at least 1.5 s,
exceeds the 0.7 s in which the orchestrator learns of a silent server process. A stall that overlapped a server's
outage never expires, because TCP's backoff can prolong it by seconds after a short partition heals. The timeout is
also at least 3 steps, since on a slow uplink the ping queues behind uploads. No slow link was measured.

Gaps between commits on the loaded machines of [recovery-time.md](recovery-time.md#a-shorter-copy), where one machine
with two banks was cut off for 10 s. Each figure is one partition.

| Job | Lost direction | Before | Retries | After | Retries |
|---|---|---|---|---|---|
| `benchmark`, replicas | Bank to helper | 7.88 s | 3 | 3.00 s | 1 |
| | Helper to bank | 6.96 s | 3 | 3.19 s | 1 |
| `fraud-team`, `defer` | Bank to helper | 8.73 s | 3 | 4.06 s | 1 |
| | Helper to bank | 7.60 s | 4 | 4.36 s | 1 |

An earlier loaded run of the new code gave 3.24, 3.13, 4.89 and 5.01 s, in that order. Its events were lost in a power loss.
Without the load, `fraud-team` gave 3.46 and 3.41 s. In steady state the cost is at most one ping per idle connection
and 0.5 s. It was not timed by itself.

A partition before a session's first step, or during a server's outage, still takes the heartbeat timeouts.

## What the port changed

The unreleased commit 05ad4cc only moved the manual's two tables of gaps into this entry. The port leaves them [in the manual](../docs/slow-banks.md#commit-gaps-and-throughput).
A private job now hides a short pause by [streaming](streaming.md).
