# Data loading

## Problem

The largest bank has 19 million rows of 64 features and must stay under 1 GB of anonymous memory.
At the other end, 1,000 silo processes must each stay under 60 MB, and a process that has read even
a 2,000-row file with PyArrow holds 39 MB of anonymous memory.

All figures are from a shared 32-core AMD EPYC virtual machine with a load average of 15 to 100.

## Design

A child process reads the file and exits. It runs twice, because standardization needs the other
silos' sums: a scan (checks, digest, moments), then the int32 records that the silo maps. A child
costs 0.26 to 0.38 CPU seconds, nearly all of it imports. So a small table's scan also stores its
values, and the silo prepares those itself: 3 ms per table for 20 tables, in place of a second child.
The child exits when its stdin closes; it was gone 0.3 s after SIGKILL of its parent.

Large tables now use several processes: see [rows-beyond-memory.md](rows-beyond-memory.md).

## Wrong guess: one thread per column

NumPy, Arrow and SHA-256 all release the GIL, so the first version spread columns over 4 threads.
It took 42 s to scan 8 million rows and 24 s to prepare them, several times the estimate. Each
factor by itself, on 1 million rows of Parquet (one run each, the scan only):

| Threads | glibc keeps freed pages | Wall | User | System |
|---|---|---|---|---|
| 4 | no | 2.41 s | 2.17 s | 3.08 s |
| 4 | yes | 1.65 s | 1.99 s | 0.93 s |
| 1 | no | 1.95 s | 1.25 s | 0.76 s |
| 1 | yes | 1.01 s | 0.99 s | 0.09 s |

Threads made it slower with either allocator setting. The likely cause is that a call on one
column lasts only tens of microseconds, so handing over the GIL costs more than the call. The
allocator setting (see allocator.md) halved the time by itself.

Kept: the allocator setting, one thread that reads ahead, and column threads only for CSV, where
parsing numbers keeps 2.5 cores busy. Half-size batches and BLAKE3 in place of SHA-256 (the top line of
the profile) went in at the same time and were not timed separately. Result for 8 million rows,
three runs: 6.9, 8.4 and 10.1 s to scan, and 10.5, 7.6 and 9.3 s to prepare, in at most 150 MB. That
extrapolates to about 45 s for the largest bank; 19 million rows were not run here.

A file with one row group of 4 million rows peaks at 287 MB with buffered column reads. Arrow's
system allocator saved 4 MB on a tiny file, but a 1-million-row CSV then peaked at 1,168 MB against
352 MB, so the default stays.

## Damage without a slow restart

A checksum of the whole prepared file would read 5 GB at each restart. Each record has its own
checksum, verified when it is read. A restart takes 1.1 to 1.6 ms, and 1,260 random rows take 0.3 to
0.5 ms with the check.

## Files as people save them

78 variants of one CSV file (delimiters, title rows, encodings, number spellings) found four silent
misreads, all of one kind: a listed category in another case, another Unicode form or with a final
period fell into the "unlisted" index. Folding such text would have to be repeated in the ONNX
export, so it is an error that names the cell. Now 51 variants give the clean result, 23 are
refused with the cause, and 4 change a value on purpose. A hashed column has no list to compare
with, so there case still counts.

Arrow accepts a quote that is never closed and reads the rest of the file into that cell. In an
undeclared last column this would drop rows silently, so the reader checks the last cell.

Rounding every value to float32 would make a CSV written from float32 equal its Parquet file. It
was rejected without a trial: a timestamp near 1.7e9 would lose its last 7 bits silently.
