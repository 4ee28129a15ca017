# Final plans and top-ups

## The privacy argument

Written before the code. The adversary is one deviating server with one bank.

**Bounds.** That pair can learn the sum of any attempt, so the [bounds](retry-differences.md) between a step's plans stay. A top-up is an attempt
like any other: it has its own ID, approval and masks, and its plan counts toward the bounds.

**Reused terms.** A top-up adds the kept banks' shares of the earlier attempt to fresh shares of the other banks. An honest worker reuses a share only for the same step, parent,
placement and row count, and only inside the sum of a complete plan. Whatever leaves it has a fresh mask. With a dealer's masks, the adversary gets at most the honest server's share of both sums.
It knows its own shares, so that equals the two sums, which a retry shows too.

**Who stores a top-up's plan.** The kept banks take no part, so they cannot store it. Two rules replace their copies. The orchestrator now stores plans too, so whichever server is honest
enforces the bounds from its own disk. And three of the five largest banks compute in each top-up, so a helper without its disk finds the plan in their reports, or refuses deferrals until three of the five have reported.

**Early seeds.** A bank alone must not get two sums of one step. It needs a seed of each server. A server sends its seed before the commit only after it has stored the plan as final,
and afterwards it proposes or accepts no other plan for that step. If both servers lose that file before the commit, a bank can get two sums, which the bounds cover.

Added during the work: the helper compares the banks' stored plans only for a session's first step, because a later one could have no earlier sum. Running ahead broke that assumption.
Extending the comparison to two steps blocked a restart with an absent bank. So the workers finish a step's sums only after its parent's commit.

## Problem

Each of 1,000 banks pauses for 2 s once in 10 minutes, so 3.3 are paused on average, and a step of 0.35 s meets 0.6 new pauses. `defer` kept 45% of its rate.
These causes come from reading the code and from the unit test of the bounds. No trace on an idle machine separated them.

| Cause | Cost of one pause |
|---|---|
| With over 64 banks, the first probe came at 1.25 steps, and its timeout was 0.6 steps | 0.85 steps beyond the lost one |
| The retry repeated every bank's work, and met new pauses as often as a step | More than one step |
| The first plan nearly always defers some bank, so the count bound left one retry | The rest of the pause, after a second abort |
| Two plans that differ by a bank with one row break the difference bound. Most of the 1,000 banks have at most 3 rows | The rest of the pause |

## Options

| Option | Outcome |
|---|---|
| Plain retries, with no sum before the plan is final, and so no count bound | On paper 53 to 69% at 1,000 banks, for steps of 0.35 to 0.2 s: an attempt succeeds with probability 0.6 to 0.76, and a failure costs 1.3 steps |
| Amend the running attempt, with a final plan that every participant stores | Not built. A pause during that round blocks it again. Holding every masked part until then also ends the overlap of a slow bank's download with its upload |
| Spare rows computed ahead | Not built. Each block of spare rows is a further term to upload |
| **Chosen:** a top-up is a new attempt that keeps the unchanged banks' terms. The bounds stay | No change to the plan function, the records or the replay, so stored runs are unaffected |

A bank whose count changes computes all of its rows again, so no term is ever partial. The retry's other parts:

- **Probes of the last banks.** Once at most an eighth are unfinished, only those are probed, with a timeout of 0.2 steps. The retry waits until all of them are late, so one top-up covers them.
- **Padding.** The set of late banks is the orchestrator's choice, so it adds a small healthy bank where the difference bound needs one.
- **A cache of the step's base plan**, and fewer candidates in the apportionment. The second cut a bank's derivation at 1,000 banks from 1.14 to 1.00 ms. Its plan file costs another 0.45 ms per step.

## Measurements

`benchmarks/stragglers.py local --profile many-silos --faults none every` on an idle 32-core machine, about half as fast as that of the figures above. Each cell is one period of 7 to 20 s,
so a row with pauses has only 4 to 14 of them. The runs were stopped, so they have no digest.

| Banks | Policy | Pauses | Steps per minute | CPU s per step | Longest gap | Median time to the abort, and of the retry |
|---|---|---|---|---|---|---|
| 140 | `wait` | No | 489, 514 | 2.44, 2.36 | 0.17 s | |
| 140 | `defer` | No | 626 | 2.10 | 0.15 s | |
| 140 | `defer`, 3 open attempts | No | 624 | 2.08 | 0.14 s | |
| 140 | `defer` | Yes | 555 | 2.29 | 0.38 s | 0.11 s, 0.12 s |
| 1,000 | `defer` | No | 23, with a stall | 15.6 | 0.77 s before the stall | |
| 1,000 | `defer` | Yes | 48, with the stall's end | 23.8 | 25 s | 0.78 s, 0.61 s |
| 1,000 | `defer`, the successor opens at the final plan | Yes | 60 | 17.9 | 1.57 s | 0.24 s, 0.71 s |

- At 140 banks, `defer` with pauses had 108% of the `wait` rate, but 89% of its own. The two policies ran in turn, and the machine may have drifted. The four aborts cost about 3%. The rest matches the CPU time of deferred steps.
- **At 1,000 banks the share is not established.** The `wait` run exceeded the time limit. A stall of 25 s began before the first pause, and one bank lost its connection to the helper. Its cause is unknown.
  Gaps under 0.77 s imply over 78 steps per minute without pauses, so the last row has at most 77% of that.
- The last row's rule now applies for 4 steps after each top-up. That adaptive form was not measured.
- An earlier run had 60% steal, and was discarded.

Over emulated links, on a busy machine, one run each. The first case has 8 banks, 4 of them at 50 Mbit/s and 80 ms, and batches of 2,048 rows.

| Case | Result |
|---|---|
| Slow banks, `wait` | 120 steps per minute |
| Slow banks, `defer` | 126, and no bank counted as late |
| Slow banks, `defer` at 7680aa2, which starts a step after the commit | 118, and 126 in its second half |
| `regional`, 14 banks, batches of 1,024, three pauses of 2 s under `defer` | Gaps of 0.45, 0.39 and 0.26 s at a median step of 0.12 s. The digest equals the replay's |

So the early start has no measured gain on slow links. On one host it was not measured by itself: on a busy machine, `defer` without it ran at 392 steps per minute against 1,020 under `wait`, but the load rose between those runs.

## What went wrong

- **The silo sum alone does not show that a bank is finished.** The first version finalized a plan on that sum and every `Done`. A bank whose link to one worker was cut
  still owed a term of the server sum, and the step then waited for it. Finalization now needs every result of the workers.
- **`Close` discarded a kept bank's queued terms**, and the top-up waited 15 s for the watchdog. The simulation found it.
- **A top-up expanded a kept bank's seed again.** The value was the same, but the check of P4 allows one stream per seed. The workers keep the expanded pads.
- **A cancelled attempt could still finalize its plan**, because a cancellation takes several iterations of the event loop. Three of 453 random schedules found it.
- **A mutant that dropped the kept server gradients survived** with one linear server layer. There the bank computes that whole term.
- **Wrong guess: starting after the commit costs much on slow links.** The commit overlaps the download of the sum.

## What remains

- A step has at most two deferred plans. A pause of a dealer forces a full retry, and a further pause during it is awaited.
- A final plan that a bank's stored plans rule out is refused for ever. That needs a history which no run produces, such as another run's file with the same step and debts.
- The verdict on a silently cut link still takes 3 s, and with few banks a pause still costs 2 to 4 steps.

## Tests

`tests/simulation/deferral_schedules.py` has the scripts of seven mutants: five for final plans and early sums, and two for kept terms. Forty random schedules with 14 banks and 62 top-ups had no violation.
No test covers the probes of the last banks, which need over 64 banks.

## Independent test

No test found a wrong result. Reading the code found four faults, and the random schedules found none of them, because their checker accepts a stall that ends.

| Fault | Effect | Fix |
|---|---|---|
| A standby lacked the final plan | After a takeover at both servers, a bank alone got a second sum of a step | The standby stores the plan before the seed leaves (5c8465d8) |
| A bank's `Failure` aborted a final attempt | A bank that lost its workers just before a commit stopped training until it returned | The orchestrator ignores it, as it does a disconnection |
| An attempt became final between its failure and its drop | The same | A failed attempt is not finalized |
| A kept bank lost a connection with its terms still queued | The top-up waited 15 s, because the bank had closed the base and reported nothing | The bank reports the loss for the base. In the simulation, the gap fell from 16.7 to 0.44 s |

**A second fix of the first fault was built and removed** (a98409db). Each bank that computed sent the orchestrator its `Announce` and a hash of the orchestrator's seed, which together prove the final plan.
That costs no round trip, and also covers two restored disks. But it needs an honest bank that got the seed and has not restarted. Restored disks usually lack committed steps too, whose repetition
gives a second sum in every release. Letting banks refuse another plan is weaker still: a kept bank does not know its top-up's plan.

| Test | Count | Result |
|---|---|---|
| Random schedules with 14 banks: replicas, 1 to 3 workers, clipping, Adam, validations, damaged disks and rewinds | 480, with 786 top-ups | No violation |
| Simulated takeovers at one or both servers during a top-up or after its early sum, and then further pauses | 150 | No violation |
| Real processes with overlapping pauses: 14 banks with narrow sums and validations, and 36 banks with clipping and Adam | 300 steps each | `verify` gives equal digests |
| Real processes, 14 banks, 3 workers per server, 337 pauses and 46 kills | 400 steps, 31 top-ups | The replay's digest, and the history keeps the promises |
| The stored `defer` runs of the three releases | 3 | They resume and verify |
| The seven mutants | 7 | Each fails for its own cause. Without the kept server gradients, the shares are uniform, so a range check fails |

`sparse = true` is refused under `defer`. Two cases were found by reading only, and [fixed later](release-reading.md):

- The helper refuses a deferred final plan while it has lost its plans and three of the five largest banks have reported empty disks. A restart of either coordinator should end that, because the banks then report again.
- A bank that has sent `Done` can be found late a few iterations of the event loop before the plan becomes final. The step then waits for that bank's pause.

## Shares with digests

The first runs were stopped after a few pauses, so they had no digest and an uncertain share. `--whole-run` now keeps one fault going from step 30 until 20 steps before the end.
These are all runs of 935cfabe on a 32-core AMD EPYC with AVX2 that ran nothing else, in order, with [the manual's commands](../docs/slow-banks.md#many-banks). Every digest was right.
Steal is in CPU seconds, over the whole run.

| Banks | Run | Steps per minute | Measured seconds | CPU s per step | Aborts | Longest gap | Steal |
|---|---|---|---|---|---|---|---|
| 140 | `wait` | 629 | 22 | 2.10 | 0 | 0.17 s | 58 |
| 140 | `defer`, pauses | 519 | 50 | 2.35 | 9 | 0.31 s | 80 |
| 140 | `wait` | 605 | 23 | 2.18 | 0 | 0.16 s | 45 |
| 140 | `defer`, pauses | 557 | 46 | 2.22 | 12 | 0.29 s | 47 |
| 140 | `wait` | 714 | 19 | 1.97 | 0 | 0.13 s | 4 |
| 1,000 | `wait` | 133 | 9 | 10.8 | 0 | 0.75 s | 3 |
| 140 | `defer`, pauses | 592 | 44 | 2.18 | 10 | 0.27 s | 11 |
| 1,000 | `defer`, pauses | 78 | 42 | 14.5 | 36 | 1.43 s | 3 |

**Both targets are missed: 83% against 92%, and 59% against 70%.** The earlier 108% at 140 banks did not repeat. No fix was tried.

- **140 banks.** A gap with an abort takes about 0.24 s, so the aborts cost 3 to 4%. In the last pair, the other steps take 98 ms against 84, and a step's CPU time is 11% higher.
  Faster retries alone cannot reach the target. These runs do not separate the cost of deferred plans from that of the delayed successor.
- **1,000 banks.** 55 steps had 36 aborts. An abort comes after about 0.25 s, and the retry takes about 0.5 s, against 0.45 s for a step under `wait`. So a top-up saves little time over a step.
- **Profile** of a run with pauses at 1,000 banks, on a shared Intel Xeon (150 steps per minute, 24 aborts, longest gap 0.65 s). `_announce` has 41% of the orchestrator's samples, against 24% under `wait`.
  In four small banks, the write of the plan file has as many samples as `SiloAttempt.run`. Samples include time in system calls.

[A later entry](pause-overhead.md) has the trace and the fixes.

### `wait` at 1,000 banks against d26514a

`benchmarks/main_job.py local --profile many-silos --silos 1000 --rows 250000`, one pair per machine. Every finished run had the right digest.

| Machine | Steps | Commit | Steps per minute | Start-up | Note |
|---|---|---|---|---|---|
| Idle AMD EPYC | 50 | d26514a | 133 | 61 s | 3 s of steal |
| Idle AMD EPYC | 50 | 935cfabe | 120 | 81 s | 22 s of steal |
| Another idle AMD EPYC | 50 | d26514a | 114 | 69 s | 114 s of steal |
| Another idle AMD EPYC | 50 | 935cfabe | None | | Ran first, and was stopped at a timeout of 155 s, with 723 s of steal |
| Shared Intel Xeon, with a profiler | 85 | d26514a | 125 | 46 s | The banks take 6.1 CPU s per step |
| Shared Intel Xeon, with a profiler | 85 | 935cfabe | 169 | 53 s | 7.6. The run with pauses took 6.0 |

The rates disagree, so a regression is neither shown nor excluded. Start-up is longer in both finished pairs, and its cause is unknown.
The 25 s stall did not recur in the six finished runs of 935cfabe at 1,000 banks. The stopped run left no output, so it may have stalled.
One of the six was `defer` without pauses on the shared machine: 124 steps per minute, longest gap 0.71 s. The stall's cause stays unknown.
