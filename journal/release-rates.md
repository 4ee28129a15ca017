# The rates of 0.4.0

## Questions

One machine cannot answer these, because each bank needs its own link and processor.

1. The ratios of [Many slow banks](many-slow-banks.md#results) are of 7e98705e, and 138 source files have changed since. Do they still hold?
2. What do the changes gain that were never timed by themselves? Each is turned off in turn, with 200 banks.
3. What do the fixes of the standbys cost in rate, and in the gap of a takeover?
4. How long does the whole main job take without faults?

## Method

One set of virtual machines, of which none was selected, with the profiles of [Performance](../docs/performance.md#separate-machines). That page has each run's rate. Both versions read one copy of the data.
Every bank had the reference's digest in every run.

## The ratios to 0c1e8b0

| Profile | Ratio of each pair | Median | At 7e98705e | Required |
|---|---|---|---|---|
| `continental-200` | 1.21, 1.14, 1.17 | 1.17 | 1.25 | 1.25: **missed** |
| `continental` | 0.99, 0.98, 0.98 | 0.98 | 0.95 | 1.05: **missed** |
| `mixed` | 0.96, 0.88, 0.95, 0.91, 0.91 | 0.91 | 0.99 | 0.95: **missed** |
| `regional` | 0.93, 1.08, 1.00, 0.97, 0.95 | 0.97 | 0.96 | 0.95 |
| Private | 0.99, 1.09, 1.06 | 1.06 | 1.03 | 0.95 |
| One host | 1.00, 1.01, 1.01 | 1.01 | 0.99 | 0.95 |

7e98705e did not run on these machines, so the pairs cannot separate later changes from the machines. No run was traced.

- **200 banks.** The new code made 92 to 98 steps per minute, against 85 to 101 before. 0c1e8b0 made 77 to 80 instead of 72 to 74. That fits the earlier finding that the gain comes from stalled hosts.
- **`mixed`.** The mean step took 233 ms instead of 214. The [earlier traces](many-slow-banks.md#results) give a slow bank's 64-bit term 16 to 20 ms more, which is that difference.
  Narrower sums [show the servers a fraud row](bugs/overflow-reveals-fraud-row.md), so the cost stays.

## Each change's gain

Each variant of 5b73ff5f lacks one change, and ran twice with 200 banks. The unchanged code ran between them, and made 93, 93, 97 and 98 steps per minute.

| Variant | Steps per minute | Ratio to the nearest unchanged run |
|---|---|---|
| The last bank gets no sum ahead | 89, 98 | 0.96, 1.01 |
| Slow banks are judged by the first quartile | 91, 94 | 0.97, 0.97 |
| No BBR restarts | 94, 96 | 1.01, 0.98 |
| The meter runs continuously | 87, 99 | 0.93, 1.01 |
| 10 parts | 93, 96 | 1.00, 0.99 |
| The bank's thread paces its term, instead of the kernel | 98, 98 | 1.01, 1.01 |

**Wrong guess: each change has a gain of its own that two runs can show.** The unchanged runs differ by 5%, and no variant lost more than that twice. Only the test for slow banks cost something in both runs.
The kernel's pacing had raised a run from 67 to 79 on hosts that stalled their banks, and gains nothing here. With 60 banks, the thread made 108, 99 and 102, against 100, 102 and 101.
All changes stay. What remains of the gain is probably that of the collectors on routes and the paced sums, which were not turned off.

## Standbys

| `regional`, 150 steps | 5b73ff5f | 0c1e8b0 |
|---|---|---|
| The median rate without standbys | 401 | 411 |
| With standbys | 380 | 393 |
| The standbys' cost | 5% | 4% |
| The longest gap when the active orchestrator is stopped for 6 s | 1.5, 1.8, 1.4 s | 1.5, 1.6, 6.2 s |

So the fixes have no cost that these runs resolve. The gap of 6.2 s lasted as long as the stop, and was not traced. The later changes to split votes and second copies were not timed.

## The whole main job

175ca379 took 2,308 s from the first start to the last model, which is 1.4 times the limit of 1,641 s. The first commit came after 39 s, and the longest gap was 0.75 s.
The machines computed for 7% to 16% of the time, spent 7% to 16% in the kernel, and were idle for 61% to 82%. Their hosts withheld 2% to 11%, against up to 33% in [the run of 2,951 s](where-the-time-goes.md).
