# Storing payloads and records

## Problem

Each step stores a 1.6 MB state and a 1.2 MB sum on both servers before anyone may see it. The orchestrator's fsync must
precede the helper's, so whatever is inside the commit is paid twice, within a step of about 50 ms.

## Options

One 1.6 MB payload or one 300-byte record, 100 writes (300 for the short log), two rounds, on an idle 32-core EPYC virtual
machine with ext4 and SQLite 3.40. Milliseconds:

| Option | Median | 90th percentile |
|---|---|---|
| Payload as a blob in SQLite (WAL, FULL) | 4.8, 5.4 | 22.8, 19.0 |
| New file, fsync, directory fsync (plus 0.3 to 0.7 to unlink it later) | 2.2, 10.0 | 7.1, 10.8 |
| Overwrite a fixed slot, fdatasync | 0.9, 1.1 | 1.2, 1.4 |
| **Rename a spare file, overwrite, fsync, directory fsync** | 1.1, 1.4 | 1.4, 1.9 |
| Record, rollback journal | 1.6, 1.6 | 2.0, 2.9 |
| Record, WAL with the default checkpoint interval | 0.44, 0.50 | 0.54, 0.72 |
| **Record, WAL checkpointed every 32 pages** | 0.22, 0.28 | 0.45, 0.61 |
| SHA-256 (with SHA extensions), one round | 1.61 | 1.68 |
| **BLAKE3**, one round | 0.34 | 0.41 |

Overwriting allocated blocks wins twice: for payloads, and for a write-ahead log that wraps instead of growing. The code uses
64 pages, to checkpoint half as often; that value was not timed by itself.

Fixed slots are 0.2 to 0.3 ms faster than renamed spares, but need a durable map from digest to slot. With files named by their
digest, a torn or stale file fails its hash, an interrupted copy resumes for free, and an operator can restore one file.

Payloads are staged before the commit, on both servers at once, so the sequential part is two small fsyncs.

## Result

With both ledgers in one process on a loaded machine, a commit takes 2.0 to 2.5 ms at the median and staging 2.4 to 4.2 ms per
payload. That is well above the sum of the idle figures. One instrumented run (commit 2.8 ms) had 0.60 ms for each record write
and 0.11 ms for the confirmation mark, leaving about half for three thread hand-offs and Python. Staging (3.6 and 4.6 ms) had
2.5 ms for the write, with two servers sharing a disk, 0.34 ms for the hash and 0.23 ms for finding removable files.
Writing the record on the event loop would save hand-offs, but a slow disk would then stall every connection; not tried.

## Smaller decisions

- **Readable is not durable.** A killed process leaves unsynced writes in the page cache, where its successor finds them valid.
  Start-up therefore fsyncs the database, and each payload that it adopts. The simulation detects the missing database fsync in its first schedule.
- **Records stay encoded in memory.** As tuples, 14,649 records of 1,000 counts would need 117 MB of pointers. Encoded they take 20 MB on disk,
  and start-up decodes only a header type that skips the per-silo fields.
- **So a coordinator's memory is not flat.** One epoch showed the largest server process within 1 MB from step 1,477, and that was reported as flat.
  The sample is a maximum over processes, which probably hid the growth. Another epoch stayed at 156 MB until step 6,844, and then rose to 185 MB, by 1.8 KB
  per step for most of that time. In a small job with 14 silos, sampled by process from step 2,150 to 3,832, each coordinator grew by 3.3 MB and each
  worker by under 0.1 MB. Not built: keeping only the records since the newest verified checkpoint, and reading older ones from the database.
- **The silo head is fsynced only for records other than steps.** Accepting a record takes 12 µs without the fsync and 870 µs with it. 1,000 silos on
  one disk would pay that on every step, to protect against losing both servers and the power at every silo together.
- **Fingerprints** cost 4 µs each (one `O_APPEND` write). The audit sorts them as arrays: 9 million take 4.9 s and 283 MB.
- **A POSIX record lock, not `flock`.** Forked children inherit an `flock`, which would refuse the restart of a killed node.

## Checks on real files

On a full 2 MB tmpfs, staging, the commit on either server and start-up each raised `DiskFullError`, and after space was
freed the run continued and passed the audit. Of 1,200 random single-bit flips in a database, each was harmless, was repaired from
the peer, or was in SQLite's 100-byte file header and gave a one-line error.
