# One byte budget per worker

## Problem

Every route had 8 chunks of a step in progress, so a worker's memory grew with the batch and with the table sizes, which it does not know
when it starts. At batch 65,536 it used 5.0 GB against an estimate of 1.1 GB. The estimate was a lower bound on purpose, because
an upper one would have refused jobs that need a quarter of it.

## Design

A worker's budget is 1.25 times its equal share of a batch, between 64 MiB and 1 GiB. `plan_chunks` derives one limit per route from the
attempt's row counts and worker weights, such that no worker exceeds that. It lowers the window first, and then the chunk size.
A validation uses the same function. The estimate no longer depends on the table sizes, so it can be an upper bound.

| Option | Why not |
|---|---|
| The budget divided by the route count, as validations did | Hundreds of tiny banks would shrink a large bank's chunks, and worker weights can give one worker most routes |
| One window for all routes of a worker | Both servers need one order of tasks, in which a paused bank blocks the others |
| A maximum of 512 MiB | It halves the peak, but costs more speed; see below |

A silo assumes an equal share when it starts, and checks again when it learns the table sizes, before it trains.

## Measurements

`duotrain local` on a busy 32-core machine, with 14 uneven banks, batch 65,536 and 4 steps. A peak is `VmHWM` without file pages. All
variants of a job gave one digest. The first two tables precede the fix of the reference cycle below.

| Server layers, workers | No budget: worker's GB, steps per minute | 1 GiB | 512 MiB |
|---|---|---|---|
| 64-256-256-1, 1 | 5.2, 4.2; 5.0, 3.9 | 1.9, 3.0 | 1.1, 2.8 |
| Benchmark, 2 | 1.2, 20.7; 1.2, 13.4 | 1.2, 14.3 | 0.9, 13.6 |
| Private 64-128-64-32-1, 2 | 2.3, 4.8; 2.3, 4.5 | 1.3, 3.8 | 0.7, 2.7 |

The second run without a budget ran beside the one with 1 GiB. So where the budget applies, it costs about 15% to 25%, from smaller chunks.
A private `focal` job at batch 16,384 fell from 4.6 to 2.1 steps per minute at 512 MiB, which decided for 1 GiB. More workers remove the cost.

| Peak and estimate, MB | Coordinator | Worker | Largest bank's executors |
|---|---|---|---|
| 64-256-256-1, batch 65,536 | 57, 92 | 1,855, 2,356 | 921, 1,122 |
| Benchmark, batch 65,536 | 62, 94 | 1,230, 2,036 | 1,688, 2,237 |
| Private, batch 65,536 | 51, 84 | 1,308, 2,323 | 1,030, 1,264 |
| `cross_entropy` without silo layers, batch 16,384 | 55, 92 | 1,749, 2,117 | 1,711, 1,992 |
| 64-1024-1024-1 with Adam, batch 4,096 | 190, 312 | 960, 1,539 | 2,256, 3,439 |

With 14 equal banks and the servers on different loopback addresses, the first job's worker peaked at 1,685 MB. Slow links and `defer` were not measured.

The budget never limits a step of the benchmark job. Alternating runs of 100 steps with 2 workers gave 406, 467 and 474 steps per minute before
and 406, 463 and 417 after, with one digest, under a changing load.

## Wrong guesses

**Six steps show the peak.** After 100 steps, the benchmark job's worker had 307 MB instead of 122, and after 250 steps 393, against an estimate of 222.
`gc.DEBUG_SAVEALL` showed one cycle per task: `ServerEngine` gave its `Lockstep` a bound method. So each task's material stayed until
a garbage collection, which counts objects and not bytes. Without the cycle, 150 steps peak at 102 MB instead of 330.

**Small jobs need only the interpreter.** A validation's last task added about 20 MB at its dealer and workers, and PyTorch about 200 MB in every process.
Both are now terms of the estimate.
