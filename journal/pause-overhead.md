# What `defer` costs with many banks on one host

## Problem

With each bank pausing for 2 s once in 10 minutes, `defer` kept 83% of the fault-free `wait` rate at 140 banks and 59% at 1,000. The targets are 92% and 70%.
[The first profile](top-ups.md#shares-with-digests) pointed at `_announce` and at the banks' plan files.

## Trace

A wrapper logged every message at every node, and read each thread's run time and run-queue time from `/proc`. All runs had a virtual 32-core AMD EPYC to themselves.
Times are medians in ms after the previous step's last `Done`, before any change.

| | 140, `wait` | 140, `defer` | 1,000, `wait` | 1,000, `defer` |
|---|---|---|---|---|
| Step without an abort | 91 | 107 | 496 | 709 |
| Orchestrator: running + waiting for a core | 51 + 24 | 62 + 24 | 278 + 215 | 476 + 392, with aborts |
| Idle cores | 27% | 31% | 26% | 40% |
| Banks' writer threads, CPU | 38 | 150 | 292 | 1,142 |
| Pings per step | | 29 | 16 | 1,245 |
| First to last `Announce` | | 6 to 28 | -485 to -342 | 45 to 472 |
| Last term | | 92 | -47 | 529 |
| Last `Done` | | 110 | 494 | 716 |

- **The host was not CPU-bound.** A quarter of it idled, and the orchestrator was busy or runnable for nearly the whole step.
- **The `Announce` loop blocked the parent's commit**, and a bank sends `Done` only after that commit. So at 1,000 banks the last `Done` came 190 ms after the last term.
- The step's measured duration began after that loop. By reading, that is why most steps counted as overdue and probed every bank.
- The top-up itself was quick: 140 ms from the last `Done` to its own.

## Changes

The host withheld up to 45% of its processor time in some runs, and those are left out. "One run" means that the change was switched on and off in a running cluster.

| Change | Its own gain |
|---|---|
| Native apportionment; stages and debts computed once per plan | A bank's plan work: 0.93 to 0.54 ms at 140 banks, 1.08 to 0.91 at 1,000, in one process on a busy machine. 4,000 plans equal the old code's |
| Only the 16 largest banks write a plan in which the witnesses compute | Writer threads at 1,000 banks: 1,142 to 283 ms per step, as under `wait` |
| `Announce` and `Close` leave 8 per iteration, dealers first | 1,000 banks, with both rows above: 62 to 78 steps per minute, a step without an abort 709 to 623 ms, 114 pings. 140 banks, one run each: `wait` 89 to 85 ms, and `defer` 106 to 103 |
| The successor waits for the final plan only after two top-ups in 8 steps | Not separated from the row above. At 140 banks, the step after a top-up had taken 146 ms against 107 |
| `local` keeps banks and workers off two cores | The orchestrator waits 3 ms per step in place of 20 at 140 banks, and 35 in place of 334 at 1,000. 140 banks, one run each: `wait` 85 to 79 ms, `defer` 103 to 97. 1,000 banks, on different hosts: `defer` 78 to 93 steps per minute |
| Many banks are all probed only after 2.5 steps, and at most 500 per second. The last banks have their own latency history | Needed by the row above; see the failures |
| The last banks' timeout is 0.1 steps and at least 50 ms | With a 40 ms minimum at 140 banks, a step with a top-up took 215 to 224 ms against 250 to 300, in four top-ups |
| The kept banks' `Close` follows the top-up's `Announce` | Not measured by itself. The 710 messages had taken 30 ms before the proposal |
| `local` scans many small files in child processes | 23 to 6 s before the first node starts, on a busy machine. 0.2.0 took 16 s |

**Start-up.** The launcher scanned 1,000 files under one GIL, and the scan had gained the profile's searches. That was 7 s of the difference. A bank's imports also take 0.45 s against 0.39, which is 2 s on 32 cores.

**Fewer copies of a plan.** A helper without its file defers nothing until three of the five largest banks have reported, and any three include one that computed. So where three compute, no rule needs another bank's copy.
An orchestrator could already confine deferred plans to top-ups, in which few other banks compute. What is lost is redundancy against restored disks, so 16 banks still write, and consortia of up to 16 are unchanged.

## What failed

| Attempt | Result |
|---|---|
| Reserved cores with the old probes | 1,000 banks under `defer`: 1.3 to 1.8 s per step. Top-ups began only after 2.5 steps. Presumably the banks' slow answers to a probe of all had raised their timeouts; separate histories ended it |
| The same under `wait` | 1,000 to 1,500 pings per step. With the banks at nice 7, 2.7 s per step and 8,500 pings: a probe of all banks every quarter step takes the time that would end the step |
| Banks at nice 7 or 10 | 140 banks: `wait` 93 against 94 ms, `defer` 102 against 96 to 105. No gain at 1,000 |
| Three open attempts under `defer` | 104 against 103 ms, and 100 against 97 with reserved cores |
| Proposing before the deliveries | 100 against 103 ms, within the noise |
| Opening a top-up's successor at once | 783 against 784 ms for a step with a top-up |
| No `Close` for kept banks | The run ended with a node's exit. By reading, a later full retry finds the base open, and a bank's sum window would stay shut |
| Upper limits, by leaving out a safeguard: no plan file at the coordinators; finalizing without the range checks' result | 96 and 98 ms, against 96 to 105. Neither was built |

Wrong guesses: that per-bank CPU time set the rate, and that a retry was slow.

The 25 s stall did not recur. The probes' feedback in the second row could cause one, and a run with 31% steal had gaps of 4 s, but neither is shown to be its cause.

## Result

[The manual](../docs/slow-banks.md#many-banks) has every run of f8835d1b.

| Banks | `wait` | `defer` with pauses | Share | Before | Target |
|---|---|---|---|---|---|
| 140 | 714, 720, 737 | 648, 659, 550 | 90.8%, 91.5%, 75% | 83% | 92%, missed |
| 1,000 | 149, 150 | 108, 118, 104 | 72%, 79% | 59% | 70%, met in two pairs |

The third pair at 140 banks had 115 s of steal under `defer` and 3 under `wait`. The time ran out for the third `wait` run at 1,000 banks, and for the third replay.
Before the last banks' shorter timeout and the later `Close`, single pairs gave 670 of 735 at 140 banks, and 93 of 147 at 1,000 with 128 s of steal.

**Fault-free `wait` at 140 banks is slower than d26514a:** 710, 720 and 737 against 689, 773 and 765, in alternating runs of 280 and 150 steps. That was not traced.
At 1,000 banks d26514a was not run again. Its earlier 133 steps per minute and 61 s of start-up compare with 150 and 41 to 56 s.

## What remains

- **The barrier.** Under `defer`, a step starts only after its parent's plan is final. At 140 banks, 20 to 29 ms pass from the last term to the next step's first: the last `Done`, the workers' results, both servers' fsync and the seeds. Under `wait` only the sum's round trip lies between them.
- **With 1,000 banks, 60% of the steps need a top-up**, which adds about 0.13 s, and the successor's material cannot be dealt ahead.
- In a job with over 400 steps left, a bank under `defer` computes each batch twice: for the totals 400 steps ahead, and for its rows. That is about 2% of the CPU time, and the measured jobs are too short to show most of it.
