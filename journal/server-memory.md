# Memory of large server models

## Problem

The goal is under 1 KB per server parameter with Adam for all processes together, and under 2 GB
per server process. After sharding, `benchmarks/server_memory.py` measured a slope of 3.0 to 3.2 KB,
about the same as before it. Every dealer sent the material of all shards for each of three open
attempts, and a worker ran all of its shards at once.

All figures are sums of the processes' peak resident sizes, with Adam, batch 256, 3 silos and 2
workers per server, unless stated. Each is one run on a busy machine, with the reference's digest.

## Changes

| After | Models, millions | Fused, bytes per parameter | Deep |
|---|---|---|---|
| Sharding | 1 and 3 | 3,206 | 3,007 |
| A window of shards, material on request, no weight mask drawn steps ahead | 1 and 3 | 1,370 | 1,233 |
| Payloads opened in parts and not cached, a step's inputs freed when read | 1 and 3 | 903 | 887 |
| The same code | 1 and 4 | 881 | 914 |
| A silo keeps the initial weights and not the state, subtotals allocated late | 1 and 4 | 860 | 820 |

**The window.** It applies only if a worker has more than one shard, so small models keep their full
prefetch. The dealer sends a task's seeds at once, which tells the worker its connection, and the
material when the primary asks for it. A task asks once its state exists and it has one of three slots.

- Backpressure on the dealer's socket would not do: a worker must read every message to find the
  rows among them, so the material would only move to its mailbox.
- One window for all attempts would let a later attempt, which waits for a gradient, hold the slots
  that an earlier one needs. So each attempt has its own.
- A task waits for the gradient, which needs every shard's weights. So it leaves its slot before
  that, and takes a slot of a second window for the squares that follow.
- A semaphore admits tasks in order of arrival, which differs between the peers, and they could wait
  for each other's tasks. The window admits by ordinal.

A first comparison suggested that the window costs 40% of the speed (26 s against 37 s). Alternating
runs with 2 million parameters did not confirm that: 13, 15 and 15 s with it, and 13, 14 and 14 s
without, for 2.9 to 3.1 GB against 6.3 GB or more. Its cost on links with latency was not measured.
It has one: three tasks at a time repeat the update's rounds for each group of shards.

**Coordinators** cached six payloads, which is two whole states, and held four copies of a state while
opening it. They fell from about 260 to 90 bytes per parameter.

**Silos.** A trace of the allocations showed that every silo kept the initial optimizer state, 40 bytes
per parameter. Removing it gained much less than that, because the setup, a step and the export each
peak near 65 bytes, and the allocator keeps up to 256 MB of freed memory.

## At the limit

Silo layer 4,000 and server layers 4096-1 give 16.4 million parameters.

| Optimizer | Total | Coordinator | Worker | Silo |
|---|---|---|---|---|
| SGD, before the last change | 12.6 GB | 0.83 GB | 1.55 GB | 1.62 GB |
| Adam | 15.2 GB, or 926 bytes per parameter | 1.99 GB | 1.71 GB | 1.54 GB |

## What remains

Every silo and every worker with rows holds the whole masked weights, so the total grows with the
number of processes: 8 silos and 4 workers have a slope of 1,658 bytes. Only row tasks that run block
by block would change that. A coordinator holds two to three records of 48 bytes per parameter, so at
the limit it has no margin below 2 GB.

## The refusal

[A later estimate](row-budget.md) replaced the one below.

`runtime/memory.py` counts the whole-model arrays of each role. At the limit it gives 61% to 94% of the
measured peaks. It ignores the batch, whose chunks already have a window, and a silo's child processes.
An estimate on the high side would need an option to override it. A node that exceeds only the memory
that is free at the moment exits with the status for a restart.

## Fewer whole-model arrays

This section describes commit 05ad4cc, which was never released. Six further commits removed copies. Their gains were not recorded one by one.

| Commit | Change |
|---|---|
| 9ea6dab | A silo held eight copies of the exported state. It now requests and writes the export in parts |
| 3959dc7, 815e22d | A worker frees each row of weights after its last chunk, and its gradient sum with the last part |
| b997a23, 2a2dbd5 | A coordinator loads a state without a second copy, and holds one large state at a time |
| 1b81004 | A silo keeps no copy of its term of the server sum |

Slopes from 1 to 4 million parameters at 6fa47b9, in bytes:

| Silos, workers | Fused | Deep | Fused with SGD | With ADOPT | With clipping |
|---|---|---|---|---|---|
| 3, 2 | 443 | 447 | 306 | 477 | 869 |
| 8, 4 | 594 | 662 | | | |

**Clipping had been overlooked.** A worker grew by 175 bytes per parameter, against 67 without it, which would be 3 GB at the limit.
Each shard's task waited for the gradient inside the function that had run its update, so every shard's intermediate arrays stayed alive.
With the update in a function of its own (461753b), a worker at 4 million fell from 854 to 638 MB, and needs 1.81 GB at the limit.

At the limit, the totals are 509 bytes per parameter for 3 silos and 2 workers, 769 for 8 and 4, and 1,121 for 14 and 8.

- Every silo and every worker with rows holds the whole masked weights, so the total grows with the number of processes, and 33
  processes exceed 1 KB. Only row tasks that run block by block would change that.
- A server's only worker holds the whole state of two steps, and needs 2.16 GB at the limit.

## What the port changed

An export grew from 2 to 5 words per parameter with Adam, for [continued runs](continued-runs.md). So a silo now requests it in parts of 4 MB, keeps
it masked in an unnamed file, and unmasks and writes it span by span. Two changes of the row tasks followed: a worker keeps only the doubled share of the
folded weights, and a dealer of a large model keeps its masks for one iteration of the event loop.

One run each at 4 million parameters, 3 steps, 3 silos and 2 workers, on a machine with a load of about 60. Both gave the reference's digest.

| MB | Total | Coordinator | Worker | Silo |
|---|---|---|---|---|
| Earlier measurement, with the 2-word export | 4,900 | 560 | 610 | 480 |
| The 5-word export in parts | 4,834 | 512 | 608 | 494 |
| Also the row tasks' changes | 4,494 | 530 | 565 | 444 |

The coordinators' changes and the early release of a worker's weights were not ported, and the limit of 16 million parameters was not measured again.
