# Checkpoints and snapshots with one slice of the sparse tables

## The problem

With [sparse embeddings](sparse-embeddings.md), a step no longer depended on the table's size, but everything that saved the state did. At 64 million parameters with Adam,
the state has 1.5 GB. A checkpoint paused commits for 16 s, and took a server process to 1.7 GB and a bank to 6.9 GB. ea55ac8 had turned off snapshots, because each copy
stalled a step, so a restarted bank downloaded the whole checkpoint.

## Options

| Checkpoints | Result |
|---|---|
| An interval that grows with the table | The earlier design. The mean rate holds, but not the gaps or the memory |
| No checkpoint of the tables | Not built. A server would keep 30 GB of sums per epoch |
| An upload in the background | Not built. It needs a second kind of attempt that outlives steps and aborts, a frozen copy at every bank that verifies it, and still one 1.5 GB payload |
| **One slice per ordinary checkpoint** | Chosen. No new message, record kind or field |

The lazy update treats each element by itself, and its inputs are all in the log. So a replay may apply steps to elements that it has not loaded yet: their checkpoint
overwrites them later. The same holds for `release_best`, whose copy of the weights is taken element by element.

- The servers start a replay at the newest checkpoint from which every slice occurs. That is computed from the steps, because a release can omit a checkpoint.
- A bank reports as verified the start of the newest rotation that it has compared in full. So the servers' pruning code is unchanged.
- `check_step` refuses a partial state, so a server that names too late a checkpoint gets no rows on wrong weights.
- A slice has half the bytes of an interval's sums. With a share `r`, a server keeps `1 + 1/r` times the state, plus the dense part of each checkpoint. Under 2 GB at 64 million
  parameters would need `r > 3`, or 6 MB more per step from one bank. Only `r = 1/2` was run.

| Snapshots | Result |
|---|---|
| One file whose changed rows are overwritten | Not built. A step would dirty up to 4,096 pages, their number would show in the timing, and a torn write needs a redo log anyway |
| A copy in a thread | Not built. It is not of one step, so it needs the same log |
| **A ring of files, each with one slice and the steps' changed elements** | Chosen. With one slice, it is the earlier pair of files |

The step pays one copy of 12 MB per second, against 6 MB for `fraud-team`. The changed elements are the arrays that the step has already computed, and the writer's thread pads them.

**Bug on the way.** After a restart, the first snapshot was of the loaded record and linked to itself, so the next restart looped forever. A test with two restarts found it.

## Measurements

`benchmarks/large_tables.py`, with 2 or 3 banks at 1 Gbit/s and 20 ms, batch 4,096 and Adam. The machine's load was 50 to 210 on 32 cores, so **times have a noise of about a
factor of two**, and each is from one run. Before is 7680aa2. At 0.1 million parameters there is one slice, and so no change.

| Parameters | `fraud-team` | 0.1 million | 8 million, before | After | 64 million, before | After |
|---|---|---|---|---|---|---|
| A checkpoint, MB (computed) | 6 | 6 | 196 | 15 | 1,540 | 15 |
| Longest gap, s | 1.7 | 1.7 | Within the noise | 1.8 | 16.1 | 1.5 |
| Coordinator's peak memory, MB | 124 | 127 | 407 | 141 to 279 | 1,702 | 138 to 334 |
| Worker's, MB | 161 | 160 | 340 | 165 | 1,572 | 165 |
| Bank's, MB | 194 | 195 | 1,047 | 577 | 6,875 | 2,422 |
| Server's disk, MB | 43 | 50 | 784 | 678 | About 7,700 (computed) | 5,697 |
| Bank's disk, MB | 12 | 12 | 0 | 376 | 0 | 2,855 |
| A bank's restart until it is ready, s | 1.2 | 1.0 | 2.0 | 3.2 | 8.8 | 10.9, 15.9, 23.9 |
| From then to a commit, s | 2.1 | 1.4 | 7.2 | 1.9 | 18.6 | 1.7, 1.6, 2.5 |
| The same with an empty disk, s | 4.9 | 2.7 | 7.2 | 18.2 | Not run | 57 |

The higher coordinator figures are from runs with restarts. The final export of 64 million parameters takes 19 to 22 s, 850 MB at a coordinator and 5.0 GB at a bank.
The 64-million run before had `checkpoint_interval = 110`, and its restart came 40 steps after the checkpoint; the default interval was 2,190.

Four runs of 240 steps at the same time, with their checkpoints and snapshots, made 122 steps per minute for `fraud-team`, and 127, 123 and 135 at 0.1, 8 and 64 million parameters.
Processor contention set those rates, so they show no dependence on the size but cannot resolve 10%. In a quieter part of the long run, the step after a checkpoint took 0.35 s, against 0.305 s.

Every digest was the reference's, except that the run of 1,640 steps at 64 million parameters was not compared: its banks' files were deleted too early. That run had the
only restarts after a full rotation at that size. The [independent test](#independent-test) compared one at 32 million.

With three banks at 50 Mbit/s and 80 ms, the first 50 steps took 4.48 s on average at 64 million parameters, and 4.59 s for `fraud-team`. The longest gaps were 8.1 and 8.8 s.
Those runs were stopped early, so they have no digest. A whole checkpoint would need at least 246 s on such a link.

## What it costs, and what remains

- **An empty bank takes longer.** It always replays a whole rotation, where it used to replay half an interval on average. The padded decoding limits that to about 40 steps per second.
- **A restarted server misses the 2 s target at 64 million parameters**: 4.8 s, presumably to read and verify its 5.7 GB. The next step would be to verify old payloads in the background.
- A coordinator walks its retained records twice per commit: 2.9 ms of processor time for 1,600 records, in the store's thread. That is 1% of a step, and was left.

## Ordinary checkpoints and exports on uneven links

The main job's model with 12 banks, of which 3 had 200 Mbit/s and 8 had 50 Mbit/s and 80 ms, at batch 1,024. The median step took 0.489 s. The three steps after a checkpoint took
0.477, 0.475 and 0.478 s, because a fast bank uploads it and no bank downloads it. The step after an export took 1.22 s, since every bank downloads the model. By default there is one
export. 60 banks were not run.

## Independent test

No check found a wrong model or a lost record. The simulation had no sparse tables, so they were added to it, with 2 to 4 slices of two tables.

| Find | Cause | Fix |
|---|---|---|
| A bank that caught up to a checkpoint at the chain's head exited with an internal error, in 6 of 400 schedules | An attempt beside a checkpoint starts once the step before it is applied, when the last slice is still missing. `check_step` prevented rows on wrong weights | The attempt waits for a complete state |
| With Adam, the first replies after a bank's start could show roughly how many categories a batch had | The moments were untouched zero pages. On an array of 32 million parameters, a first update took 0.5 ms for 1 row and 12 ms for 30, and an update of 4,000 rows 56 ms against 1.8 ms later. The padding follows the later time | The bank writes the moments at its start |
| On a full disk, an export waited while snapshots held twice the tables' state | Nothing removed that cache | The bank removes sliced snapshots and retries. `check` counts the exported tables |
| Every sliced snapshot failed in the fault runs on real processes | A test hook dropped the result of `apply_step` | The hook returns it |

**An empty bank's catch-up** stopped its record stream for a request of each slice. The servers now send the slices unasked. At 8 million parameters with 2 banks, three restarts took
6.7, 6.5 and 6.7 s before, and 5.9, 5.7 and 5.8 s after, at a load of 20 to 40. So most of the 18 s above was the machine's load. A rotation has about 560 MB, or 4.5 s at 1 Gbit/s.
Dropping the padding during a replay was rejected, because a server can force a replay and time each acknowledgement.

| Check | Result |
|---|---|
| 700 schedules after the fixes, with rewinds, standbys, damaged disks, full disks, clipping, best weights, early stopping and continued runs | All passed. They had 3,047 loads of a checkpoint or snapshot, and 336 restarts from snapshots |
| 60 chains whose snapshots were torn, truncated, replaced by older ones or not written | All 571 restored states were exact |
| 32 million parameters, 900 steps, and after a full rotation a restarted bank, an emptied server and an emptied bank | The reference's digest. The next commits came after 1.2, 5.8 and 25 s, before the slices were streamed |
| Real processes with 5 slices, Adam or SGD: pauses, exports, emptied nodes, early stopping, a continued run with another interval, verification runs | The reference's digests. A changed `checkpoint_interval` in a stored run, momentum and `defer` are refused |
| Dense runs stored by 7680aa2 and d26514a, under `wait` and `defer` | They resume and verify. The first kind went from 50 to 58 bits, and the second kept full words |
| The rewritten mutant `apply_a_step_twice` | It fails 22 of 24 schedules, as at 7680aa2 |

Not tested: a real power loss, a full rotation's digest at 64 million parameters, and reply times as a server measures them. Copying a slice took 0.8 to 1.2 ms for 1, 30 or 4,000 rows per step.
