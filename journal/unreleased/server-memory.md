# Memory of large server models: additions

Commit 05ad4cc, which was never released, added this text to [server-memory.md](../server-memory.md). Its paths and links refer to that commit.

Silo layer 4,000 and server layers 4096-1 give 16.4 million parameters. After those changes:

That left a coordinator no margin, and 8 silos with 4 workers had a slope of 1,658 bytes.

## Fewer whole-model arrays

Six further commits removed copies. Their gains were not recorded one by one.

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
[Performance](../../docs/performance.md#memory-of-large-server-models) has each role's peak.

- Every silo and every worker with rows holds the whole masked weights, so the total grows with the number of processes, and 33
  processes exceed 1 KB. Only row tasks that run block by block would change that.
- A server's only worker holds the whole state of two steps, and needs 2.16 GB at the limit.

`runtime/memory.py` counts the whole-model arrays of each role. It ignores the batch, whose chunks already have a window, and a silo's
child processes. An estimate on the high side would need an option to override it. A node that exceeds only the memory

The six commits had left the coefficients as they were, so jobs that fit would have been refused. MB at the limit, with Adam:

| Role | Measured | Outdated estimate | Now |
|---|---|---|---|
| Coordinator | 932 to 1,130 | 1,220 | 696 |
| Worker, one of 1, 2, 4 and 8 | 2,158, 1,276, 992, 778 | 2,400, 1,614, 1,220, 1,024 | 1,876, 1,089, 696, 499 |
| Silo | 482 to 600 | 1,220 | 302 |
