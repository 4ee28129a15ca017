# A 1.5 GB checkpoint makes healthy nodes look lost

**Status.** The causes below are fixed. On an overloaded machine, a worker can still miss its timeout, and the checkpoint is then retried.

**Found by.** Runs with 64 million sparse parameters, 4 banks, 2 workers per server and standbys, on 6 cores of a machine with a load of 60 to 130. A timer recorded the stack
of each event loop that was blocked.

**Symptom.** Servers lost their standbys around the checkpoint. In the first traced run, the checkpoint was also aborted 10 times, mostly for a late bank. Every digest was right.

| Cause | Measured | Fix |
|---|---|---|
| A bank built and sent the checkpoint in one call. It was then late, and the next bank repeated the upload | Blocked for 5 to 9 s | It copies in a thread and sends one part per iteration, with backpressure |
| A coordinator encrypted the payload in one call, for its standby, the other server or a bank | Blocked for 1.9 and 2.2 s; the silence limit is 0.8 s | `TlsSender` encrypts a large read-only array as the kernel takes it |
| The hash, write and fsync of a payload counted as one blocked write | 1.4 s, against 0.6 s in parts, in the same run; the limit is at least 3 s | Each 16 MiB is synced and counts as progress |
| A socket that stayed readable got one more chain of read callbacks in each iteration | Workers were blocked in reads for up to 0.7 s | One scheduled read per stream |
| A worker allocated or finished hundreds of parts in one iteration, and a coordinator could join as many | Workers were blocked for up to 1.8 s | One part per iteration |

**Wrong guess.** A longer silence limit had not helped, so the blocked write looked like the only cause. It never reached 3 s in the traced runs. After the first three fixes,
one of five runs still lost a standby to silence. That run's trace was overwritten, so the last two rows come from the workers' traces and from reading.

**After all fixes.** No standby was lost in four runs, and no checkpoint was retried. Commits paused for 15 and 19 s, and for 30 s in the two traced runs.
Each traced run had one earlier abort, because a process of a bank ended. Its log was not kept; the stack dumps are the suspected cause.

Before the last two fixes and the allocation's, one run killed the active orchestrator during the checkpoint's write, then emptied that coordinator's chain and a bank. It had the reference's digest.

**What remains.** Each bank blocks for about 2.5 s to verify the checkpoint, and for about 10 s to write an export's files.

**Tests.** `tests/unit/net/test_large_payloads.py`, `tests/unit/commit/test_long_writes.py`, `tests/unit/silo/test_state_upload.py`, and
`test_checkpoint_in_parts_reaches_the_standbys_an_empty_server_and_an_empty_silo` in `tests/cluster/training/test_sparse_embeddings.py`.
