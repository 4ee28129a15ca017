# Flat memory and restart time on a long chain

This entry concerns allocated memory. Under frequent faults, the resident size [also rose](bugs/coordinator-keeps-freed-memory.md).

## Problem

A coordinator loaded, verified and kept every record. `benchmarks/long_chain.py` showed 1.8 KB of memory per step, and a
restart of 3.6 s after 200,000 steps. `duotrain local` read both whole chains before it started a node.

## Measurement

The chains were written through `Ledger.commit` and `prune`, not trained: a real setup record, filler steps, and a real last
step and checkpoint. Real nodes (three silos, one worker pair) then resumed and trained. No digest was checked, because the
fillers are not real steps. A restart runs from the start of the process to the third commit after it, so it includes the
synchronization and the silos' reconnection. Three alternating runs on a shared 32-core machine with a load of 16 to 40;
"before" is commit 1de233f.

| Lowest to highest | Before, 20,000 steps | Before, 200,000 | After, 20,000 | After, 200,000 |
|---|---|---|---|---|
| Orchestrator's resident MB | 110 | 435 | 73 | 73 |
| Orchestrator's restart, s | 0.75 to 0.80 | 3.54 to 3.62 | 0.58 to 0.84 | 0.62 to 0.68 |
| Helper's restart, s | 0.80 to 0.90 | 3.20 to 4.03 | 0.57 to 0.77 | 0.55 to 0.73 |
| A silo's restart, s | 0.68 to 0.71 | 0.71 to 0.77 | 0.58 to 0.73 | 0.62 to 0.78 |
| Start of `duotrain local`, s | 1.97 to 2.02 | 11.9 to 14.3 | 0.69 to 0.80 | 0.64 to 0.88 |
| Helper with an empty disk, s | 1.09 to 1.24 | 5.1 to 5.6 | 1.68 to 1.80 | 9.6 to 11.8 |
| Its resident MB afterwards | 116 | 409 | 88 to 89 | 90 to 93 |

The cost is the copy to an empty disk, which takes twice as long. The peer now reads and verifies what it sends, and the
receiver decodes its spool file three times and scans the new table once, where it used to hold one decoded list. Merging
those passes is the next gain.

## Decisions

**Memory holds the records that have a retained payload.** Nothing else is needed to commit or to serve a silo's replay.

**A checksummed list of their indexes is written with each `prune_index`.** Without it a start-up would scan for old
validations and the newest export. Two options were not built. An SQLite index on the record's kind has no checksum, so a
corrupt one would hide a validation silently. A new column would need a new format version. The list is derived data: a
database without it is scanned once, by the code that also extends the list at each prune.

**Repair rewrites the database, and asks the peer only for the corrupt records.** Moving the whole chain aside, as a start-up
does, would lose the run if both servers had one corrupt old record each. Overwriting a row cannot repair a corrupt B-tree page.
The head's hash in memory authenticates the result, and the old file stays in place until the new one is durable.

**A background check replaces the check at start-up.** A server no longer has a second copy of old records in memory. If one is
corrupt on disk and the peer loses its disk before the next pass, the run halts until a backup is restored. A pass over 200,000
records takes at least 100 s by its rate limit, and the next starts 10 minutes later.

**Validations still cost 1.4 KB and 0.02 ms of restart each** (1,000 of them, `tracemalloc` and CPU time), because a silo with
an empty disk replays all of them. Their files are read by the background check, not at start-up.

**Fingerprint logs are not bounded.** P4's audit needs every entry, and no node reads them.

## A wrong guess

With the records gone, real steps under `defer` still grew a coordinator from 74.3 to 81.2 MB between steps 1,572 and 25,582,
in jumps of 1.9 MB. Silos, workers and the launcher were flat. SQLite's page cache was the suspect, but with 32 pages the jumps
remained, and `sys.getallocatedblocks` was flat. Writing and removing payloads alone reproduced them: 57.1 to 61.0 MB over
60,000 files. `pathlib` interns every file name, which presumably reallocates the table of interned strings in one thread's
arena after another. With string paths the same loop stayed at 55.0 MB, and real steps took the orchestrator from 74.2 MB
at step 2,367 to 74.3 MB at step 20,890. The table above was measured before this change.

## Staging

`stage` takes ownership of its array and writes on three threads. For three payloads (medians of 10, three alternating runs
against 2c5c32f):

| Each payload | Event loop's CPU before | After | Until durable, before | After |
|---|---|---|---|---|
| 1.5 MB | 0.8 to 1.2 ms | 0.18 ms | 8.8 to 9.1 ms | 7.8 to 8.3 ms |
| 30 MB | 9.0 to 10.8 ms | 0.2 ms | 65 to 69 ms | 52, 55 and 77 ms |

## Pinned plans, built and removed

Commit f2ea59c lets both servers durably pin the plans of the next three steps, so that a sum could be released before its
commit under `defer`. A pin must be replaceable while a silo can still turn out late, so it needed a revision that both servers
share, and rules for old backups and rewinds. Under `defer` the sum is released after the commit instead, and cec19f8 removed it.
