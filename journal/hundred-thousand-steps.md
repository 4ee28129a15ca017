# A run of 100,000 steps under faults

## The question

Does anything grow or slow down with the step count, and does any commit gap exceed its limit, in one run that is far longer than the checker's scenarios?

## Method

```sh
PYTHONPATH=. python benchmarks/long_run.py WORK --steps 100000 --mean-gap 3.5 --seed 1
python -m checker check WORK/deployment WORK/records
PYTHONPATH=. python benchmarks/long_run_report.py WORK
```

Three banks with two replicas each train a silo layer of width 4 and a linear server layer, with batches of 32 rows and a validation every 500 steps.
Each server has a standby and two workers. The 14 processes run on seven hosts, which are network namespaces, under the promise checker's recorders.

Faults come one at a time, each after a commit: SIGKILL, SIGTERM or an emptied directory, or a pause or a host's silent cut of 0.3 to 3 s. A party gets none while it recovers.
One orchestrator, helper, worker and silo process is never killed. The driver samples every node's resources each 5 s, each main thread's wait for a core
each 0.25 s, and an fsync on the same disk each 50 ms.

The machine had 32 virtual cores and Linux 7.3, and other work kept its load at about 33 to 140. From step 14,000 on, run 1's nodes had a higher scheduler weight, so that it would end in time.

| Run | Code | Job | Steps | Faults | Longest gap | Failed checks, of 27 |
|---|---|---|---|---|---|---|
| 1 | 71c545b1 | `wait` | 100,000 in 52 minutes | 740 | 1.91 s | `memory_growth` |
| 2 | With the fixes of the first three rows below | `wait` | 40,000 | 410 | 2.05 s | `memory_growth` |
| 3 | d9b4117a | No silo layers, so streamed | 30,000 | 281 | 2.54 s | `memory_growth` |
| 4 | d9b4117a | `defer` | 30,000 | 237 | 1.98 s | `healthy_deferrals` |

Every run gave its replay's digest, in all six silo nodes. Run 1's, 5cb03a86, also equals that of `reference` without the log. It had 452 restarts, 39 terms and 378 aborts,
and none of its 816,788 seeds and 3,085,887 sent fingerprints repeated.

## Growth

Medians of run 1, over the 10,000 steps from each column's step.

| From step | 1 | 10,001 | 30,001 | 50,001 | 70,001 | 90,001 |
|---|---|---|---|---|---|---|
| Load | 82 | 109 | 69 | 70 | 42 | 52 |
| Step, ms | 35 | 36 | 25 | 26 | 22 | 24 |
| fsync, ms: median, longest | 0.9, 118 | 1.0, 109 | 0.6, 27 | 0.7, 131 | 0.4, 43 | 0.5, 111 |
| Resident MiB: orchestrator | 89.0 | 91.7 | 93.3 | 93.9 | 94.3 | 94.5 |
| Helper | 88.6 | 91.4 | 93.0 | 93.3 | 93.3 | 93.4 |
| Worker | 91.6 | 91.6 | 92.1 | 92.2 | 92.3 | 92.3 |
| Silo, with the checker's leak | 99.5 | 120 | 126 | 135 | 142 | 149 |
| Disk MiB: orchestrator | 6.4 | 12.9 | 27.9 | 42.6 | 57.9 | 71.7 |
| Silo | 2.0 | 2.6 | 4.1 | 5.4 | 6.9 | 8.2 |
| Start to serving, s: coordinator | 1.14 | 1.03 | 0.90 | 0.97 | 0.98 | 0.99 |
| Emptied coordinator | 2.6 | 2.2 | 3.5 | 6.2 | 6.9 | 7.7 |
| Silo | 0.94 | 0.91 | 0.79 | 0.86 | 0.81 | 0.82 |
| Emptied silo | 1.41 | 1.37 | 1.26 | 1.33 | 1.21 | 1.31 |
| Worker | 0.88 | 0.79 | 0.76 | 0.83 | 0.79 | 0.78 |

Open files stayed at 33 to 42 for a coordinator, by its role, 28 for the worker and 30 for the silo. Threads stayed at 37, 33, 11 and 20. A coordinator gains 16 once, when it first is a standby.
The disk grows by the [documented files](../docs/storage.md#what-grows-with-the-step-count): at the end, 44 MiB of chain, 26 MiB of validations and 2.6 MiB of fingerprints.
An emptied coordinator copies the whole chain, while the other one trains.

**The silo was not flat in run 1.** It gained about 370 bytes per step, because the checker's tap kept every term seed. With the tap bounded, the silo stayed at
117 MiB from step 10,000 to 40,000 of run 2, and within 1 MiB in runs 3 and 4. So no run shows a flat silo at step 100,000.

**`memory_growth` failed for five short-lived workers, but no worker leaks.** A worker or silo gains about 18 MiB at one validation, and keeps it. The check's limit is 16 MiB.
Run 1 has 46 such rises of workers, all at a validation, none twice in one process, and no worker above 98 MiB. In run 3, the rise was up to 45 MiB, and no worker exceeded 143 MiB.

The cause is the process's first task that reduces sub-bins, whose freed arrays [the allocator keeps](allocator.md) for reuse. In a run of this model with six validations, the two workers of that task
rose to 92 and 87 MiB in the first, by 7 and 11 MiB during the computation. The first had also received 8 MiB of material. Both then kept exactly that size, with 14 and 15 MiB allocated after each validation.
A worker gets that task late if it takes over from a lost one, and the check then reads one bounded rise as growth. So this is no open bug. Run 3's larger rise was not traced.

## Gaps

The longest commit gap between one fault and the next, in seconds, in run 1. The worst restart took 1.63 s from ready to commit.

| Fault | Count | Median | 90% | Longest |
|---|---|---|---|---|
| A silo is killed, terminated or emptied | 228 | 0.09 to 0.11 | 0.20 to 0.29 | 0.69 |
| A silo pauses | 57 | 0.17 | 0.27 | 0.36 |
| A bank's host is cut | 62 | 0.18 | 0.26 | 1.79 |
| A worker is killed, terminated or emptied | 129 | 0.09 to 0.10 | 0.26 to 0.35 | 0.53 |
| A worker pauses | 45 | 0.33 | 1.10 | 1.30 |
| A coordinator is killed, terminated or emptied | 95 | 0.09 to 0.23 | 0.30 to 0.50 | 0.53 |
| A coordinator pauses | 31 | 1.02 | 1.54 | 1.60 |
| A server's host is cut | 93 | 0.58 | 1.84 | 1.91 |

Takeovers exceeded the manual's "1.2 s plus two steps". The events show `lose_replica` 1.5 s after the cut: a recent silence raises the timeout to its documented maximum, and here there
always was one. The manual's introduction now says so. The timeout was not changed, because [a shorter one caused needless takeovers](takeover-time.md#decisions).

Three gaps of the other runs exceeded 2 s. In each, no fsync took over 11 ms, and one main thread waited 0.27 to 0.30 s for a core.

| Run, step | Gap | What the events show |
|---|---|---|
| 2, 11,309 | 2.03 s | The active orchestrator's host is cut. The timeout ends at 1.59 s, the term begins at 1.71 s, and the lost worker is excluded at 1.85 s |
| 2, 13,000 | 2.05 s | A bank's host is cut 0.13 s into a validation, and the bank is late at 1.74 s. A validation's timeout was 31 steps of about 47 ms |
| 3, 2,500 | 2.54 s | A standby's host is cut from 0.48 to 1.48 s of a validation, and it becomes active at 1.65 s. The orchestrator reaches it only at 2.33 s. TCP's backoff would fit, but that is not shown |

## Fixes

| Find | Fix |
|---|---|
| A coordinator's freed memory, from an earlier run | [One arena and a trim](bugs/coordinator-keeps-freed-memory.md) |
| Known gaps after a cut, reproduced with this driver's hosts | [A spare takes over sooner](bugs/silent-link-despite-a-replica.md), and [TCP's backoff is cut short](bugs/tcp-backoff-prolongs-partition.md) |
| The checker's tap grew in every step | It keeps 4,096 seeds |
| Two gaps of 1.7 and 1.8 s after a bank's cut had ended | [No wait for an evicted sum](bugs/evicted-sum-is-awaited.md) |
| A healthy bank was deferred | [Partly fixed](bugs/isolated-orchestrator-defers-a-bank.md) |
| The check of run 1 took over 6 minutes | Its failover check no longer averages the schedule for each gap, and it takes 41 s |

No long run has the two fixes after the tap's.

## Not covered

Overlapping faults, restored backups, power losses and links with delay. Replicas served nearly every absence, so run 4 deferred only one step.
In runs 1 and 2, 21 steps just before a validation were retried for a late bank that had no fault, which was not traced.
