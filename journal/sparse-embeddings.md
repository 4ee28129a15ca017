# Sparse embeddings in an invertible sketch

## The problem

Every bank sent and received the gradient of every embedding table in full, and its optimizer visited every weight. For 1 million merchants of width 8, that
is 64 MB each way per step, although a batch of 4,096 rows touches at most 0.4% of the table. No server may learn which rows those are, or how many.

## Options

| Option | Result |
|---|---|
| Send the touched rows with their indexes | Not built. It shows a server the merchants |
| [05ad4cc's point functions](slow-bank-bytes.md) | Measured below. They shorten the upload only, and each server expands the whole table per bank |
| A sketch whose cells hold a count, a sum of indexes and a checksum | The prototype. Its counts show how often each category occurs, and its size failed 41% of the time at batch 64 |
| Random factors in a prime field | Not built. The sum is modulo 2^64, so an unreduced total shows the count, and reducing it needs a task on shares in every step |
| One random factor modulo 2^64 | Not built. A factor that is divisible by 2^45 erases bits of a 20-bit index, which happens in 2^-33 of the steps |
| Two random factors modulo 2^64 | Chosen. The servers' code for sums is unchanged |

A row adds `(a, b, a * index, b * index, gradient)` to 7 cells. A category's sums of `a` and `b` are uniform for any number of rows, so the counts are hidden
perfectly. The factor with fewer trailing zeros gives the index, and the other one checks it. For 26-bit indexes, both are useless with probability 2^-78.

## The size

Decoding fails if some set of indexes has no cell that only one of them uses. `tests/unit/nn/test_sketch.py` evaluates the union bound over all such sets, with
ideal hash functions. The target is 2^-46 per column, so that 64 sparse columns stay below 2^-40. The fewest cells per index that meet it:

| Hash functions | 64 indexes | 1,024 | 4,096 | 65,536 |
|---|---|---|---|---|
| 6 | 68 | 10.7 | 4.24 | 1.94 |
| 7 (chosen) | 31 | 4.27 | 2.14 | 2.12 |
| 8 | 17.5 | 2.41 | 2.33 | 2.31 |
| 9 | 11.4 | 2.60 | 2.52 | 2.49 |

Small batches are limited by two indexes that share all cells, and large ones by the bound on large sets. The code uses an integer formula, 2.2 cells per index at 4,096.

## Against the point functions

One table of width 8 and a batch of 4,096. Times are processor time on one core of a busy machine, as medians of 3 calls for the point functions and 15 for the sketch.
The point functions cover the table with one key, which goes to both servers.

| Table rows | Bank's rows | Design | Up, MB | Down, MB | Bank encodes, ms | Each server, per bank, ms | Bank decodes, ms |
|---|---|---|---|---|---|---|---|
| 12,288 | 90 | Point functions | 0.07 | 0.79 | 5.6 | 13 | |
| 12,288 | 1,260 | Point functions | 0.56 | 0.79 | 11 | 9.3 | |
| 1,000,000 | 90 | Point functions | 0.10 | 64 | 246 | 1,408 | |
| 1,000,000 | 1,260 | Point functions | 0.99 | 64 | 226 | 1,638 | |
| 12,288 to 8,000,000 | 90 | Sketch | 0.87 | 0.87 | 0.4 to 0.6 | One addition | 8.5 to 9.4 |
| 12,288 to 8,000,000 | 1,260 | Sketch | 0.87 | 0.87 | 2.6 to 3.2 | One addition | 8.5 to 9.4 |

Decoding is for 4,096 distinct indexes, and takes 4.6 to 5.8 ms for Zipf's law. The sketch wins for large tables, so the point functions are not ported. They still
win on a small bank's upload for a table of `fraud-team`'s size, where the sketch is 10% larger than the table.

## The rest of the step

| Cost that followed the table | Now |
|---|---|
| The optimizer | PyTorch's `SparseAdam` on the decoded rows. It is the existing kernel with another `epsilon` |
| Encoding and copying the weights for the executors | Only the rows that changed since the last copy, including those of a step that ran ahead and was dropped |
| The weights' digest | It covers a sum of hashes of the tables' elements, which each step updates |
| Checkpoints, and the verification run's snapshots | The default interval grows with the table: 256 steps for 8 million parameters. A bank's snapshots already had a byte rate |

Incremental checkpoints were not built: the log's sums already are the increments. So a checkpoint's cost per step is constant, but its pause is not.

## No commit without decoding

One participant sends `Done` only after it has decoded the sum. Under `defer` no bank has the sum before the commit, so that combination is refused. A failure is a
failed range check and is never retried, because a retry would show a server that the batch had many categories.

Only the four header words decide the outcome. If leftover gradient words counted, a server could add a gradient to one category's cells and see whether it occurs.
A server can still overload the sketch with false categories, because the hash functions are public; the threat model lists that. A key from both servers would
prevent it, but a replay would then need the keys of earlier sessions. A server that logs another sum than it sent makes the banks halt, as without sketches.

**Wrong guess:** the first version had every bank wait. Then all `Done` messages arrive together, and the orchestrator cannot tell which banks are slow.

## Measurements

4 banks, 400,000 rows, 2 workers per server and 6 cores of a machine with a load of 50 to 100. Each run had 46 steps without a sparse checkpoint, and the reference's digest.

| Job | Median step, ms | Processor seconds per step, all nodes | MB from the banks to the orchestrator | MB back |
|---|---|---|---|---|
| `fraud-team` | 329, 267, 220 | 1.00, 1.01, 0.97 | 33.29 | 9.71 |
| `large-table`, in turn | 266, 269, 218 | 1.01, 1.03, 0.98 | 33.45 | 9.87 |
| 64 million parameters | 223 | 1.01 | 33.45 | 9.87 |

The rates' ratios were 1.21, 0.95 and 1.05. Three earlier pairs gave 0.86, 0.68 and 0.60, at a load of 110 to 175, with other runs on the same cores and mostly
with every bank waiting. The target of 0.75 is for the `regional` links and includes checkpoints, and was not measured.

## What failed at 64 million parameters

A checkpoint then has 1.5 GB, and only a run at that size showed these:

- It exceeded the limits of 1 GiB on a message and on a connection's queue. The first is now 3 GiB, and the second grows with the tables.
- A worker expanded the pads of hundreds of parts in one event loop iteration, and did not answer for up to 7.6 s. It now expands one per iteration.
- A server loses its standby while it stores or sends such a checkpoint, and continues alone. It was [fixed later](bugs/large-checkpoint-blocks-nodes.md). Raising the silence limit from 0.8 s to 3.8 s left 3 such
  losses where there were 4, so that was reverted. A message is encrypted in one call and a payload is one write, and either may be the cause. Checkpoints in parts, like
  exports, would remove both.

With an emptied bank, and again with an emptied bank and helper, that job resumed from its checkpoint and had the reference's digest.

With `lr = 0.5`, the first test of SGD was 8% from PyTorch after 20 steps. Without weight decay, a dense table drifted by 6% and had the same digest as the sparse one,
so the sketch was not the cause.

## Padding in processor time

The decoding and the update were padded by a sleep until 1.25 times their calibrated processor time. On a busy machine, the computation stretches and the sleep does not.
The table is for 150 steps each of 100, 2,000 and 4,096 distinct categories, at a load of 130 on 32 cores. An AUC of 0.5 means that one duration does not tell two counts apart.

| Padding | Median ms | AUC, 100 against 2,000 | Against 4,096 | Processor ms |
|---|---|---|---|---|
| None | 1.3, 5.7, 11.3 | 0.94 | 0.97 | 1.2, 4.4, 8.4 |
| Sleep | 17.7, 21.1, 26.1 | 0.66 | 0.75 | 1.7, 5.3, 9.3 |
| **Spin on the thread's processor time** | 22.4, 20.6, 23.5 | 0.47 | 0.51 | 14.65 for all three |

Spinning costs a bank up to 13 ms of processor time per step, during which its event loop was already blocked. It is still not constant-time: the calibration is taken once, and
cache effects outlast the padded region. A decoder with a fixed number of passes over all cells removes the first, and [was built later](bugs/category-count-in-reply-times.md#a-slowdown-that-the-probe-misses).

Checkpoints and snapshots later got [one slice of the tables each](table-slices.md).
