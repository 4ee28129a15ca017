# Rows beyond memory

## Problem

In a run of a billion rows, the largest of 60 banks has 214 million: a 57 GB cache, of which it reads 3,500 random rows per step, 128 times a minute.
It must hold 85% of that rate with a quarter of the cache in memory, stay under 1 GB of anonymous memory, and start in a time that falls with its cores.

Unless marked quiet, figures are single runs on a 32-core AMD EPYC virtual machine with a load average of 25 to 180. A cgroup limited the memory and the IOPS.

## Reading rows

Each option on a 1 GB file with 256 MB of memory, per row of 268 bytes. The device's readahead size was 8 MB, against Linux's default of 128 kB.

| Option | Wall | CPU | CPU with the file in memory |
|---|---|---|---|
| A plain mapping, as before | 2,647 µs | 1,145 µs | 0.05 to 0.23 µs |
| `MADV_RANDOM` | 56 µs | 19 µs | The same |
| That, and a request for all rows before the first read (kept) | 9.9 µs | 7.0 µs | 0.2 µs more |
| `preadv2` with `RWF_NOWAIT`, and the requests after the first miss | 7.4 µs | 4.6 µs | 0.82 µs |

`preadv2` needs no page tables, which take 0.2% of a mapped file. But it would be a second read path, or slow down every table that fits.
A table of at most half of the available memory keeps the plain mapping, whose read-around refills the page cache after a reboot with few requests.

The share of 128 steps per minute, from `benchmarks/beyond_memory.py` with a 5.4 GB cache and 1.34 GB of memory. It adds every wait to the step.

| Read IOPS | Requests per chunk | And 4 steps ahead | And at most 16 rows pending (kept) |
|---|---|---|---|
| No limit | 88.6% | 93.6% | 98.1% |
| 8,000 | 60.6% | 79.6% | 98.5% |
| 6,000 | | 70.1% | 96.9% |
| 5,000 | | 54.6% | 89.3% |
| 3,000 | | 38.8% | 52.1% |

**Wrong guess: a prefetched batch is in memory.** `MADV_WILLNEED` does not refresh a page that is already cached. An estimated 30 of a step's 700 such rows were evicted before the step,
and their reads queued behind the newest prefetch. At 5,000 IOPS the median wait was 515 ms, one whole batch, and the disk then idled. A short queue bounds that wait
under any eviction policy. Reading each page twice to promote it was not tried, because it relies on one policy.

**The roofline** is one request per missed row: about 2,800 per step, or 6,000 IOPS and 27 MB/s. A latency of 0.5 ms would allow 32,000 IOPS with 16 requests pending. No such disk was measured.

**Not built: a sequential sweep.** At 3,000 IOPS no per-row design reaches 85%. Reading the whole cache at 125 MB/s takes 456 s, in which the bank uses 3.4 million rows, or 0.9 GB.
Copying those to a second file in batch order would fit such a disk. It needs that file's protocol between the executors and under `defer`, and holds the rate only after the first sweep.
It is the next step if a bank cannot get 5,000 IOPS.

**Validation.** Held-out rows are scattered, so rows within 32 kB share a request. 1% of 20 million rows took 1.9 GB of reads: 1.7 s without a limit, and 9.2 s at 8,000 IOPS.

**The main job itself** (`--train`, a 2.1 GB cache, 8 cores, 30 steps) made 433 steps per minute in memory and 481 with 0.54 GB, with one digest. The load hides any difference.

## The first start

The content digest has one BLAKE3 stream per column, and stored runs are bound to it. So batches must reach the hashes in order.

| Option | Why not |
|---|---|
| A thread per column | Slower than one thread: see [data-loading.md](data-loading.md) |
| A process per row group or file | A row group of a million rows has 520 MB of values, which would wait for their turn. One large row group or a CSV file would not divide |
| A process per group of columns | One column of merchants takes about a quarter of the `fraud-team` scan, and a row's hashes need all columns |

The kept design has one reader, which cuts the batches and copies them to shared memory. Forked workers decode and summarize a batch, or write its records.
The reader adds the summaries up in order, so the bytes and the first error do not depend on the worker count. The prepared rows, digest, moments and profile of three
tables equalled those of 7680aa2. Arrow reads Parquet columns in threads. Blocks of CSV lines are parsed in threads too, each with a blank line appended: if that line is not a row,
the block ended inside quotes, and the sequential parser takes over.

### Wrong guess: threads suffice for the hashes

BLAKE3 releases the GIL, so the first version hashed the columns in the reader's threads. Seconds for both passes on a quiet 32-core machine, from `benchmarks/first_start.py`:

| Table | 7680aa2, 8 cores | 1 core | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|---|
| One Parquet file, 6 million rows | 15.7, 15.4, 15.0 | 18.6 | 11.9 | 8.3 | 11.7, 10.9, 11.2 | 13.9, 12.9, 12.9 |
| `fraud-team` in Snappy parts, 3 million | 12.8, 12.5, 13.4 | 16.0 | 10.7 | 6.7 | 6.5, 6.2, 6.4 | 8.5, 8.3, 8.0 |
| CSV, 1.5 million | 11.7, 10.7, 11.1 | 21.7 | 11.9 | 7.3 | 6.0, 5.6, 6.0 | 7.3, 7.1, 7.0 |

More than 4 cores made it slower. The hashes took half of the reader's time, as much with 8 threads as with 2: each thread takes the GIL again after every column.
They now run in one process per 4 workers, a batch behind the reader, and a batch's row count is a power of two. The two changes were not timed separately, and **not on a quiet machine**.
With all 32 cores allowed and a load average of 27 to 105:

| Table | 7680aa2 | 12 workers | 8 workers (kept), at a load near 100 |
|---|---|---|---|
| One Parquet file | 18.5 s, 187 MB | 4.5 s, 632 MB | 8.3 and 8.5 s, 485 MB |
| Parts | 17.7 s, 370 MB | 7.6 s, 875 MB | 7.1 and 5.9 s, 717 MB |
| CSV | 14.9 s, 350 MB | 7.3 s, 961 MB | 7.5 and 7.8 s, 770 MB |

The limit is 8, because the executors run beside the second pass, and 12 would take a silo above 1 GB. Even with 8, a CSV file's second pass and 8 executors add up to
about 1.1 GB with the shared memory, of which an estimated 0.85 GB is anonymous.

Under that load, this is 2 to 4 times the old speed, and not 8. The work takes 1.4 times the processor time, and one core is about 20% slower than 7680aa2 was with its read-ahead thread.
So the hashed holdout's cost per row is divided among cores, and not removed. In the scan of 4 million rows, the reader spent 0.4 to 0.6 s each on copying cells
and on adding summaries, which bounds it near 4 million rows per second. The next step is one native kernel for the moments and the row hashes.

### Scaling on a quiet machine

Seconds for both passes, alternating with 7680aa2, with the limit raised to 32 workers. All core counts gave identical caches.

| Table | 7680aa2, 8 cores | 1 core | 2 | 4 | 8 | 12 | 16 |
|---|---|---|---|---|---|---|---|
| One Parquet file, 4 million rows | 11.5, 12.1, 10.8 | 12.1, 12.7, 12.2 | 7.7, 8.3, 8.2 | 5.3, 6.0, 6.0 | 4.4, 5.2, 5.2 | 4.5, 4.8, 4.9 | 5.5, 5.8, 5.6 |
| Parts, 2 million | 8.9, 9.6, 8.6 | 11.1, 11.4, 11.3 | 7.1, 7.6, 7.1 | 4.6, 4.5, 4.6 | 3.8, 3.3, 3.9 | 3.4, 3.4, 4.0 | 3.9, 3.6, 4.2 |
| CSV, 800,000 | 6.2, 6.6, 6.1 | 12.3, 11.5, 15.2 | 7.3, 6.9, 7.9 | 5.1, 4.5, 4.5 | 3.9, 3.7, 4.1 | 3.7, 3.6, 4.0 | 4.0, 3.8, 4.4 |

With 8 cores, the medians are 2.2, 2.3 and 1.6 times as fast as 7680aa2, and 2.4 to 3.2 times as fast as one core.

**Wrong guess: only memory limits the workers.** The scan ends before the executors start, so it could have more. But 12 workers were within the range of 8, and 16 were slower and took up to 1.1 GB.
The limit stays 8. The times include two process starts and the cache's fsync, which weigh less in a table of 214 million rows; no such table was timed.

### Memory of the readers

Anonymous and shared memory of all reader processes, with up to 16 workers, for Parquet parts, one Parquet file and CSV:

| Change | MB |
|---|---|
| Batches of 2^21 values | 1,494, 1,267, 1,771 |
| 2^20 (kept) | 1,075, 762, 1,143 |
| 2^19, with 10% to 30% more CPU | 820, 543, 763 |
| 2^20 and `gc.freeze` in the workers | 1,055 for parts: no gain |
| 2^20 and the system allocator for Arrow | 832 for parts, 1,714 for CSV |
| 2^20, 12 workers, and no eager commit in mimalloc (kept) | 784 for parts, against 975 with eager commit |

## Memory by row count

A whole silo with 4 executors, up to 12 readers, one feature and a holdout of 1%, through `duotrain local`. Peak anonymous and shared memory in MB:

| Rows | Scan | Second pass | Steps | Validation and final metrics |
|---|---|---|---|---|
| 21.4 million | 215 | 216 | 155 | 176 |
| 214 million | 451 | 404 | 231 | 424 |

Only the holdout grows with the rows, by 0.4 bytes each. The batch order is computed per step, and the duplicate search, the fingerprint and the statistics have fixed sizes.
The bitmap was also copied four times by every executor that opened the table; the scan file is now mapped. Listing the held-out rows took a byte per table row, and now works in blocks.

With 64 features, 8 cores and 8 million rows, the main job's silo took 515 MB in its steps. Adding the growth above gives 590 MB at 214 million rows, and 780 MB in a validation of 1%.

The peak of a validation was in the final metrics, which sorted all scores. Only the positive rows' scores are thresholds that matter, so the negative rows between two of them now share a bin.
A silo with 4 million validation rows, 0.2% of them positive, grew from 75 MB to 525 MB before, and to 258 MB after: 112 and 46 bytes per row. Average precision and recall kept their bits, and ROC AUC moved by 5e-14.
The rest is the row indexes and the sub-bin keys, each in the silo, in a message and in an executor. By extrapolation, the largest bank exceeds 1 GB from about 9 million validation rows.

### A validation in fixed memory

Four things still grew with the validation rows.

| What | Bytes per row | Replacement | Not chosen |
|---|---|---|---|
| Row indexes | 8, in three copies | A bitmap with a rank per 4,096 rows, and one slice of it per route | Only ranks in the message: an executor cannot derive an older run's positional holdout |
| Each route's list of chunks, also at the workers | About 1, and more with small chunks | Slices computed on access | |
| Sub-bin keys | 8, in three copies | Each chunk's keys go to the main process, which appends them to an unnamed file | A second pass on shares would double the validation |
| The final metrics' scores | 9, and a histogram of the positive rows | Sorted runs of 2^19 distinct scores in such a file, merged in blocks | Passes over ranges of thresholds read the file once per range, which is quadratic with frequent positive rows |

The reference and a verification run use the same bitmap and file. A failed write leaves the words in memory, so a full disk fails no validation that passed before.

Peak anonymous and shared memory of a silo with two executors and one linear layer, from its last step to its exit. Single runs, with old and new side by side at a load average near 60:

| Validation rows | Positive | Before | After |
|---|---|---|---|
| 2 million | 0.2% | 186 MB, 14 s | 169 MB, 13 s |
| 2 million | 50% | 275 MB, 11 s | 169 MB, 9 s |
| 8 million | 0.2% | 443 MB, 23 s | 176 MB, 26 s |
| 8 million | 50% | 728 MB, 27 s | 176 MB, 21 s |
| 64 million | 50% | Not run | 191 MB, 196 s |

The consortium's average precision kept its bits, and the bank's own metrics moved by less than 1e-13. The remaining growth is the bitmaps. No validation of 214 million rows was run.

An independent test ran validations of 0.6 and 1.2 million rows on real processes, with `--silo-processes 3`: under 7 kills, with two replicas, on a disk with 3 MB free, with a read-only `cache/`, and 16 times in a row.
Each digest, final validation and `bank-metrics.json` equalled the reference's. The files had mode 0600, and the silo's descriptor count stayed at 27. On the small disk, the file took all free space until the validation ended, which is a known issue.

Reading the code found one fault, which is fixed: `np.fromfile` returns fewer words on a disk error, so the metrics would have omitted rows without a message.

## Independent test

| Check | Result |
|---|---|
| 4,554 generated CSV and Parquet tables, a quarter of them invalid, in blocks of 200 to 400 bytes, against 7680aa2 in one block | Equal rows, digests, profiles and warnings. Both refused the same files. 10 messages differed: in 9 an open quote exceeded the small block, and one named another ambiguous number |
| 2,846 of them with 3 workers against 1 | Equal, with every message |
| 97 sample tables: spreadsheet variants, earlier bug reports, 4,000 columns | Equal to 7680aa2 |
| The 836 tests of `tests/unit/data` with 2 workers | Passed |
| SIGKILL of 5 workers, 2 readers and 3 parent processes; a file size limit in the second pass | The same cache after the retry, and no orphan process; one line with the remedy |

Reading the code found three faults, and the kills a fourth. All are fixed.

- A worker that was killed in the middle of its result blocked `ProcessPoolExecutor` forever, because the other processes hold the shared pipe open. Each worker now has its own connection.
- The refusal of two spellings of a boolean counted 1,000 distinct values per batch. A table of 1,200 merchants passed as one file, and was refused as two parts. The count now covers the table.
- A silo that repaid a debt prefetched the rows of the `wait` schedule, and read its own next rows on demand. The gain in time was not measured.
- A killed worker left a traceback of 50 lines, although the pass was repeated and succeeded.

One run of `tests/unit/data` stalled under heavy load, without a stack trace, and 20 repeats of the likely tests did not. The suspect is a reader that an error left suspended, whose threads the garbage collector
then joins, perhaps in a forked process. The passes now close their readers, and a forked process finalizes no inherited object. [upgrade-check.md](upgrade-check.md#the-stall-of-the-data-tests) later reproduced that deadlock.
