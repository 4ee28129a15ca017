# Fewer messages on one host

## Problem

One 32-core host ran the main job at 1.07 times release 0.2.0, and the target is 1.15, with a goal of 1.5. It was not known whether
processor time or the critical path limits it.

## Method

All figures are from a virtual 32-core Zen 3 with AVX2 that ran nothing else, with `--seed 61 --rows 500000`. A rate is that of 4 seconds after step 8,
and the variants of a table alternated. Equal runs differed by up to 5%, and by more between machines, so compare within a table only.
Processor time is the nodes' user and system time per step.

## Both limit it

At 776 steps per minute, a step took 77 ms and 1,935 ms of processor time. That kept 25 cores busy, and 6 were idle.

| Per step | Processor time, ms | Runnable but waiting for a core, ms |
|---|---|---|
| Each of 20 workers | 45 to 56 | 6 to 12 |
| Each of 14 banks' main processes | 39 to 54 | 5 to 10 |
| Each of 6 further executors | 28 to 37 | 9 to 12 |
| Each coordinator | 36 to 42 | 12 to 13 |

| `perf`, all nodes | Share |
|---|---|
| Native kernels, of which the product's tiles are 23% and its packing and scans 4% | 32% |
| The interpreter | 28% |
| OpenSSL, of which GCM is 6% and the pseudorandom streams 3% | 13% |
| The kernel | 12% |
| libc, half of it copies | 6% |
| NumPy | 6% |

A trace had each message with its process's processor time and run-queue time. Walking back from the last message, and following a message
to its sender whenever the receiver had been idle, gives the critical path. Of a step of 88 ms with tracing, 62 were computation, 17 run-queue time and 9 transit or steal,
and **68 were in the workers**. The walk favours busy processes, so that share is an upper bound.

| Computation on the path, ms | |
|---|---|
| Row tasks, with their messages | 20 |
| The silo sum: seeds, terms, masks and its broadcast | 10 |
| The update's rounds | 5 |
| The server sum's terms and partial sums | 5 |
| Publishing the weights | 4 |

So messages between all workers and all owners cost as much as the row tasks. They were 1,350 of a step's 2,400 messages, and even an empty one takes 0.1 ms at
each end. Nine workers owned both a shard and a part, and both are due at the same moment, so the sum's broadcast delayed the update.

Wrong guess: that the largest bank's chain is the limit, as between machines.

## Decision

`local` writes `single_host = true` into the consortium file. With at least 7 workers, a shard then has at least 24,000 parameters, the silo sum has 4 parts,
and the parts' owners follow the shards'. Median of three runs each, with the [new products](matrix-product.md#later-zen-3-under-load):

| Workers | Shards, parts | Steps per minute | Processor time, ms |
|---|---|---|---|
| 10 | 9, 10 on the same workers, as before | 838 | 1,828 |
| 10 | 9, 5 | 857 | 1,769 |
| 10 | 6, 4 on different workers | 882 | 1,729 |
| 10 | 5, 5 on different workers | 892 | 1,700 |
| 10 | **3, 4 on different workers** | **906** | 1,611 |
| 8 | 4, 4 on different workers | 879 | 1,594 |
| 7 | 3, 4 on different workers | 881 | 1,515 |

All rows but the first had `SCHED_BATCH`, which by itself gave 840. Fewer shards on the *same* workers had gained nothing, [as before](single-host.md#what-failed):
797 with 5 and 5, and 796 with 3 and 3, against 812. With 10 workers, the rate is inversely proportional to the processor time.

| Two runs each | As before | 6 shards, 7 parts | 4 shards, 4 parts |
|---|---|---|---|
| `fraud-team` | 606, 621 | 604, 641 | 648, 669 |

The division is part of every message's size, so all nodes must agree on it, and the greeting compares the key. It is not derived from the addresses: a bank that
reaches the servers through local tunnels would derive another one. Between machines, slow banks need 8 parts, and each path between two machines has its own limit.
Private jobs and more than 32 silos keep the earlier division, because they were not measured.

**`wide` lost with it.** With 3 shards and 8 parts it made 264, 284 and 275, against 244, 286 and 296 for 0.2.0. The likely cause is its clipping: the update then follows
the sum instead of competing with it, so large shards only lengthen it. Jobs with clipping or with more than 2^19 words in the sum now keep the earlier division.
The same commit adds a second stream's words in blocks of 256 KiB, which took `wide`'s mask from 6.2 to 5.5 ms on an Intel Xeon. The two were not timed separately in a run.

## Result

`benchmarks/main_job.py local WORK --runs 1 --seed 61 --rows 500000 --steps 120`, alternating, with the CPU seconds of steal in parentheses. Every digest was right, and the main job's equals that of 0.2.0.
The first three pairs are from one machine and the code of 140bf3b, and the others from a second machine and 0f2cb60. Both divide the main job alike.

| 0.2.0 | New | Ratio |
|---|---|---|
| 715 (6) | 842 (1) | 1.18 |
| 703 (7) | 849 (0) | 1.21 |
| 720 (1) | 813 (3) | 1.13 |
| 583 (29) | 879 (1) | 1.51 |
| 754 (3) | 803 (6) | 1.07 |
| 755 (2) | 862 (1) | 1.14 |
| 780 (0) | 882 (0) | 1.13 |

**The median is 1.14, which misses the target of 1.15.** The pair without steal has 1.13, and every higher ratio had more steal in the run of 0.2.0.
`fraud-team` had 1.18, 1.12 and 1.10 on the first machine. [The rates of 0.3.0](rates-of-0.3.0.md#one-machine) have the second machine's pairs of it and of `wide`.

The goal of 1.5 is about 1,150 steps per minute. At 1.65 CPU seconds per step, that needs all 32 cores busy all the time, and no variant kept more than 26 busy.
So it needs a fifth less work, and no remaining item is that large:

| Remaining | Share of the processor time | Obstacle |
|---|---|---|
| Matrix products | About 25% | Three parties each compute every server product, and the kernels with fewer instructions [were no faster](matrix-product.md#later-zen-3-under-load) |
| TLS and the kernel | About 25% | 150 MB per step, which the protocol determines |
| The interpreter | About 25% | About 340,000 calls per step, and no Python function has more than 1.5% of them |
| Streams | 5% | OpenSSL's CTR mode does not use VAES on Zen 3, and the project writes no cipher |

Not built: one native call per sent or received message (an estimated 3%), and a bank's term of the server sum in one message instead of one per shard (under 1% with 3 shards).

## What failed

One or two runs each:

| Variant | Steps per minute | Control |
|---|---|---|
| Banks at nice 10; workers at nice 10 | 783; 787 | 718 to 842 |
| No garbage collection | 834 | 812, 842 |
| Routes of 200 rows | 822 | 812, 842 |
| Routes of 340 rows | 837, 855 | 818, 845 |
| 2 shards and 4 parts; 3 and 3; 2 and 2 | 789, 834; 800, 865; 806, 818 | 818, 845 |
| 9 workers; 12 workers | 866, 882; 823, 911 | 818, 845 |
| 20 workers with 5 shards and 5 parts | 746 | 812, 842 |
| [Direct reveals](fast-links.md) | 850, 854 | 818, 845 |
| `PYTHONMALLOC=malloc` | 802, 859 | 818, 845 |

A `SIGPROF` profile had the products at a third of the processor time, and `perf` at 27%. A handler runs only after a native call returns, and
each call that outlasts a timer tick was also charged the time before it.

## Figures that left the documentation

They precede release 0.2.0, and were not measured again. On a Zen 5 machine, commit 5cb3d21 made 767 to 898 steps per minute on the main job, and in one run each:

| Change to the main job | Steps per minute |
|---|---|
| The largest bank holds 45% of the rows | 693 |
| Server layers 512-128-64-32-1 | 472 |
| Layers 64-96-200 and 200-50-1, batch 1,000 | 1,284 |
| Layers 64-256-1024 and 1024-256-1, batch 8,192 | 279 |
| `model.silo = []`, with the loss at the banks | 188 |
| `model.server = []` | 1,395 |
| `mode = "plaintext"` | 1,200 |

At commit 0b3a5e4, a validation pass took 0.04 s for 4,000 rows and 1.55 s for 400,000.

### A full epoch

`--rows 60000000 --steps 14649 --seed 11 --sample-usage`, one run of commit d8de9ad on 32 Zen 5 cores. Other jobs
kept the load average above 50 during the first two thirds of its steps.

| Measure | Result |
|---|---|
| Start-up, with reading 15 GB of Parquet | 41 s |
| Total time | 25.8 minutes, 584 steps per minute |
| The last third of the steps | 1,214 steps per minute |
| Commit gap p50, p99, longest | 0.086, 0.28, 0.52 s |
| Largest server process | 131 MB at step 683, and 165 MB at the end |
| Largest silo, anonymous memory of all its processes | 271 MB, beside 4.8 GB of mapped rows |
| A server's disk | About 40 MB |

The reference run of that epoch takes 6.0 minutes on a Zen 5 host with a load of 21 to 75, and its digest begins with
`f479c12bb7ea`. On an idle Zen 3 host its steps take 17 to 23 ms (`benchmarks/reference_scaling.py`).
