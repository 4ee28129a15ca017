# The rates of release 0.3.0

These are the pairs that release 0.3.0 was judged by. Its sums between hosts had 48 to 55 bits. [Performance](../docs/performance.md#separate-machines) defines the profiles.

## Separate machines

The data was 500,000 rows with `--seed 53`. `regional` ran 150 steps, `mixed` 60, `continental` 100, `constrained` 40, `intercontinental` 14 and `distant` 22.
Adam is `--profile fraud-team`, with about 100,000 embedding parameters, for 100 steps. Private is `model.silo = []`, for 300 steps.
Commit 351bef1 alternated with release 0.2.0, on machines that were not selected.

| Profile | 351bef1 | 0.2.0 | Ratios | Median |
|---|---|---|---|---|
| `continental` | 100, 106, 101 | 39, 39, 37 | 2.55, 2.72, 2.73 | **2.72** |
| `mixed` | 282, 276, 284 | 126, 126, 128 | 2.25, 2.19, 2.22 | **2.22** |
| `mixed`, Adam | 204, 204, 214 | 82, 93, 93 | 2.48, 2.19, 2.31 | **2.31** |
| `regional` | 494, 382, 397, 350, 399 | 351, 329, 332, 335, 383 | 1.41, 1.16, 1.19, 1.04, 1.04 | **1.16** |
| `regional`, private | 540, 536, 716 | 32, 29, 39 | 16.9, 18.5, 18.4 | **18.4** |
| `distant` | 80, 82, 75 | 44, 43, 43 | 1.84, 1.92, 1.74 | **1.84** |
| `constrained` | 110, 128, 123, 125, 131, 125, 131 | 130, 123, 127, 128, 124, 123, 121 | 0.85, 1.04, 0.97, 0.98, 1.05, 1.02, 1.09 | **1.02** |
| `intercontinental` (99aeb3e) | 58, 65, 59 | 57, 61, 70 | 1.02, 1.07, 0.85 | **1.02** |
| `continental`, private (99aeb3e) | 258, 264, 226 | | | |

To save time, 0.2.0 ran only 25 steps of `continental` and 12 of the private job. On `distant`, 70 of the 80 ms were in the banks' upload direction.

At 101 steps per minute, a billion rows would take 10.1 hours, so **they do not fit a night of 8**. On noisier machines, whose hypervisors withheld up to 2.7 cores of a server machine,
the slightly earlier commit 7ea48b4 made 72 to 82 on `continental`, against 35 in one run of 0.2.0.

## One machine

Commit 0f2cb60 alternated with release 0.2.0 on 32 Zen 3 cores without AVX-512, each with its own copy of the script:

```bash
python benchmarks/main_job.py local WORK --runs 1 --seed 61 --rows 500000 --steps 120
```

| Job | Steps | 0f2cb60 | 0.2.0 | Ratios | Median |
|---|---|---|---|---|---|
| The benchmark job | 120 | 879, 803, 862, 882 | 583, 754, 755, 780 | 1.51, 1.07, 1.14, 1.13 | **1.14** |
| `--profile fraud-team`: Adam and embeddings | 90 | 569, 571, 596, 622 | 444, 516, 535, 554 | 1.28, 1.11, 1.11, 1.12 | **1.12** |
| `--profile wide`: 1 million embedding parameters and clipping | 40 | 315, 315, 323, 337 | 241, 293, 294, 301 | 1.31, 1.07, 1.10, 1.12 | **1.11** |

During the first run of 0.2.0 the host withheld 29 CPU seconds, and at most 9 during the others.

## Variants

From the measurements of one server and two or three banks, `duotrain check` of commit 99aeb3e estimated 111 for `continental` and 284 for `mixed`. That was 16% and 14% above its median runs.

These variants of `regional` alternated with runs of their own commit:

| Variant | Commit | Its rate | Without it | Median ratio |
|---|---|---|---|---|
| Four runs at once under [agents](../docs/agents.md), in total (`benchmarks/agent_sweep.py`) | f7c4ef4 | 811, 844, 861 | 470, 396, 332 | 2.13 |
| `--profile large-table` against Adam, with checkpoints | 99aeb3e | 244, 227, 203 | 236, 272, 186 | 1.03 |
| One worker machine at a third of its speed (`benchmarks/slow_machine.py`) | f7c4ef4 | 405, 315, 314 | 461, 384, 356 | 0.88 |
| Banks behind [HAProxy](../docs/proxies.md), on its own 4-core machine | 764bdc3 | 223, 261, 245 | 233, 258, 246 | 1.00 |
| A [standby](../docs/standby-coordinators.md) at each server | 764bdc3 | 215, 334, 293 | 233, 258, 246 | 1.19, which is noise |

Under agents, a run's first step committed 2.4 to 4.3 s after its last approval, or after a slot became free.

## Lost machines

Each run on `regional` had standbys, lost these machines for good, and finished without an operator. The table has the longest gap between commits, in seconds.

| Lost machine | Power loss (764bdc3) | Silent partition |
|---|---|---|
| Two workers | 0.70 | 0.88 (f7c4ef4) |
| The helper's standby, and two workers | 0.91 | 1.10 (764bdc3) |
| A bank's active replica | Under 0.6 | Under 0.6 (764bdc3) |
| The active orchestrator, and two workers | 1.73 | 1.53 (f7c4ef4) |

## Sixty banks under faults

One run of commit 99aeb3e on `continental`, with `defer`, standbys and 2 million rows. Each bank paused for 2 s about once in 10 minutes, 105 times in all.
All 60 banks got the digest of the reference's replay.

| Measure | Result |
|---|---|
| Length | 1,550 steps in 17.6 minutes |
| Rate | 88 steps per minute, or 24,000 rows per second. A billion rows would take 11.6 hours |
| Gap between commits: median, p99, longest from pauses | 0.59, 1.84, 2.5 s |
| A machine with two workers lost its power after 4.6 minutes | A gap of 1.19 s |
| The active orchestrator's machine was cut off after 8.9 minutes | A gap of 2.83 s |

| Megabytes | After a minute | At the end |
|---|---|---|
| The helper's coordinator, anonymous memory | 103 | 160 |
| A worker, which later has the lost ones' rows too | 131 | 228 |
| The largest bank's 8 processes; a small bank | 529; 91 | 689; 95 |
| A coordinator's disk | 27 to 30 | 31 to 37 |
| The largest bank's disk, with its prepared rows; a small bank's | 114; 10 | 115; 10 |

## Many silos

Commit f8835d1b on one virtual 32-core AMD EPYC, under `wait`, with [these commands](../docs/slow-banks.md#many-banks). Every digest was right.

| Silos | Steps per minute | 0.2.0 | Start-up | 0.2.0 |
|---|---|---|---|---|
| 140, in alternating runs | 710, 720, 737 | 689, 773, 765 | 8, 11, 11 s | 12, 9, 8 s |
| 1,000, with one run of 0.2.0 on another idle host | 150, 152 | 133 | 56, 41 s | 61 s |

## Machines per server

Steps per minute on `regional`, with 8-core server machines, from commits before 0.2.0. The first two rows are one run each.

| Machines per server | Workers | SGD | Adam |
|---|---|---|---|
| 1 | 6 | 236 | 109 |
| 2 | 8 | 301 | 156 |
| 4 | 8 | 250 to 312 | 193 to 201 |

## The first version and SPU

`baseline` is commit 36d8af1, the first that ran the benchmark job. Commit c717f1a made 744, 762 and 778 on the benchmark job, in turn with:

| System | Steps per minute | Median ratio |
|---|---|---|
| `baseline` | 502, 488, 522 | **1.49** |
| SPU 0.9.5 ABY3, 3 servers with 10 threads each | 47, 50, 51 | **15.2** |

SPU runs the server layers only, without TLS or durability.
