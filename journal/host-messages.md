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
