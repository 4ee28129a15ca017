# The reference in several processes

## Problem

The reference of a 60-million-row epoch took 21 minutes, so comparing a full run with it was rare.
It had 8 threads, but a step's 16 chunks make about 300 calls each, and most hold the GIL. On a busy
Zen 5 host, a step took 85 ms with threads, although its chunks need only about 75 ms on one core.

## Roofline

A step of `benchmark` has 2.55 * 10^9 multiply-accumulates, all in the exact float64 tile. A Zen 3
core does about 18 GMAC/s. With 30 busy processes each took twice as long as alone, which suggests
that the 32 virtual cores are 16 physical ones. The products then need about 9 ms per step, or 2.2
minutes per epoch. The update, the range checks and the weights' copy are serial and take about 3 ms.

## Design

The parent reads a batch into shared memory. Each child adds the terms of its rows into its own
vector, and in a second round sums one range of all vectors. The parent reads the next batch meanwhile,
and uses it if the next plan has the same rows. The process count follows from the job's work, so
a short run or a small model starts none.

| Option | Result |
|---|---|
| More threads | Not measured: 8 used about 5 cores on an idle host and 1.5 on a busy one |
| `fork` or `multiprocessing` | Rejected: the first is unsafe after PyArrow's threads, and the second imports the caller's script again |
| Each child maps the tables | Rejected: each would take the page faults of 16 GB, and prepare every small table again |
| The parent sums the vectors | Rejected by estimate: 55 MB per step. The second round takes 1.3 ms |
| The fused server layers | Rejected: the layer-by-layer order is what checks them |
| Children for `torch` layers | Not done: such a job keeps its threads, because its factory may exist in the caller only |

## Measurements

`benchmarks/reference_scaling.py`, median milliseconds per step in three runs, on an otherwise idle
32-core Zen 3 with AVX2. The two rows ran on different machines of that type.

| Version | Threads | 8 processes | 16 | 24 | 31 | 32 |
|---|---|---|---|---|---|---|
| Processes | 52.5, 59.6, 54.2 | 42.6, 42.3, 26.3 | 25.1, 26.0, 26.2 | 21.2, 21.7, 20.8 | | 20.5, 19.6, 18.8 |
| With the prefetched batch and AVX2 float conversions | | | 23.7, 23.2, 24.8 | 19.4, 18.6, 20.2 | 17.5, 17.2, 22.9 | 17.8, 20.8, 22.7 |

Leaving the parent one core (31 against 32) is within the noise.

`duotrain reference` on 2,457,600 rows and 600 steps, with 4 to 5 s of preparation, alternately on
such a machine and with equal digests: 47.4, 46.6 and 49.3 s for the released commit, against 18.8,
16.4 and 19.7 s.

One full epoch (`synth --silos 14 --rows 60000000 --seed 11`) took 6 minutes 2 s on a Zen 5 whose
32 cores had a load of 21 to 75: 42 s of preparation, then 17 to 39 ms per step. Its digest begins
with `f479c12bb7ea`, as the released commit's does.

**The aim of 4 minutes is not shown.** At 17.5 ms, the steps alone take 4.3 minutes on Zen 3. No idle
Zen 5 was available. On the busy one, a step of 17.4 ms with 32 processes spent 2.5 ms on waking them
twice, 3.6 ms on serial work, and the rest on waiting for the slowest. Waking them as a tree and
overlapping the server update with the silo layers would be the next steps.
