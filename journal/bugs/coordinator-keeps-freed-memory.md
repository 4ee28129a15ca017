# A coordinator's resident memory kept rising under faults

**Status.** Fixed for coordinators. A worker or a silo still keeps the pages of its largest step or validation.

**Found by.** The [release check](../release-check.md#a-coordinators-memory), with 60 banks.

**Symptom.** The resident size rose by 6 to 10 MiB per 1,000 steps, while the allocated bytes stayed flat.

**Cause.** The main thread and three payload threads each allocate payloads in their own malloc arena. Each arena keeps its own peak, and faults
keep setting new ones. Closed connections add about 2 MiB of cyclic garbage, which a full collection frees every 2,000 to 3,000 steps.

**Fix.** A coordinator has one arena. Every 30 s, a thread compares the resident size with that at its first check since the start or the last trim.
If it has grown by an eighth and by 16 MiB, the thread calls `malloc_trim`. So a constant size causes no trim, and keeps its [huge pages](../allocator.md#later-huge-pages).

One run had 12 banks, the benchmark model, batches of 96 rows, `defer`, and a bank's kill, pause or emptied disk after every 9 commits.
Only the helper had the fix. In an earlier run without it, the two coordinators were within 4 MiB of each other. Both runs were stopped without a digest.

| MiB at about step | 420 | 870 | 1,500 | 2,570 | 3,380 | 4,420 | 5,500 |
|---|---|---|---|---|---|---|---|
| Allocated, the least of 10 s, orchestrator | 45 | 45 | 47 | 47 | 47 | 46 | 46 |
| Resident, orchestrator | 153 | 162 | 164 | 166 | 170 | 170 | 170 |
| Of that, the threads' arenas | 34 | 43 | 45 | 45 | 46 | 47 | 47 |
| Resident, helper with the fix | 131 | 136 | 139 | 139 | 138 | 138 | 138 |

The single arena was enough there: the helper never reached the trim's limit. The run with 60 banks was not repeated.

**Not built.** A lower trim threshold would return the arrays of every step, and workers get no trim because they gain most from huge pages.

**Cost.** One thread. No step time was compared.

**Test.** `tests/unit/ring/test_allocator.py::test_memory_of_a_burst_of_allocations_is_returned`. As an expected failure, it required the pages back at the moment of `free`.
It now has the same limit after the periodic check, and a second burst in another thread.
