# Sparse embedding terms

This entry describes commit 05ad4cc, which was never released. Its paths refer to that commit. The [last section](#what-the-port-changed) says what the product has.

## The problem

Every bank uploaded the gradient of every embedding table in full. In the `fraud-team` job, that is 0.8 MB of a 2.0 MB term, although a small
bank's 100 rows touch under 1% of the 12,288 merchant rows. A server must not learn which rows those are, or how many.

## Options

| Option | Result |
|---|---|
| Send the touched rows with their indexes | Not built. It shows a server which merchants a bank's customers use |
| One distributed point function per row of the batch, over the whole table | Not built. A server would expand the table 100 times per bank |
| Cuckoo hashing into buckets, with one point function per bucket | Chosen. A server expands the table four times, whatever the row count |

There are `4 * (3n // 8 + 10)` buckets for n rows, and each gets a function, used or not. So a key's size depends only on the job and on the bank's row
count, which every party knows. A test bounds the failure of the hashing by 2^-40; after one, the bank draws new permutations. The servers' shares add up to
the same words as before, so no digest changes. The keys' secrecy rests on AES, as that commit's threat model says.

A key goes to both servers, and its expansion blocks a worker's event loop. So only a slow bank sends keys, and only where one has at most a quarter
of the words that it replaces.

## Cost

Processor time on one core, as the best of 15 calls:

| Words, row width, nonzero rows | Key, words | Create | Expand, 6fa47b9 | Expand, e0af02f |
|---|---|---|---|---|
| 32,768, 8, 100 (a part in `fraud-team`) | 4,140 | 2.3 ms | 7.2 ms | 3.6 ms |
| 32,768, 4, 100 | 3,764 | 3.1 ms | 9.6 ms | 5.3 ms |
| 262,144, 16, 100 | 6,396 | 7.4 ms | 32 ms | 30 ms |
| 262,144, 16, 1,270 | 54,436 | 12 ms | 34 ms | 32 ms |

The first version had NumPy broadcast masks along a last axis of two words. With both copies of the key, `fraud-team`'s table costs a quarter of its bytes,
and the third row's a twentieth. A small bank's whole term falls from 2.02 MB to 1.45.

## Gain

`fraud-team` at e0af02f, 30 steps, with the right digests. Each cell has the median step in ms, and then the steps per minute of the second half; the first steps
vary too much. The emulator had 4 banks, one of them slow.

| Variant | Cluster, `mixed` | Emulator, 100 Mbit/s | Emulator, 50 up and 250 down |
|---|---|---|---|
| Whole tables | 403; 158 | 327, 318; 189, 175 | 445, 447; 135, 135 |
| Keys, after the layers' parts | 387; 164 | 306, 292; 194, 198 | 357, 361; 167, 162 |
| Keys first (chosen) | 351; 176 | 307, 326; 197, 193 | 331, 325; 184, 185 |
| Keys first, and a window of 15 ms in place of 30 | 342; 167 | | |

Over the whole runs, the cluster's rows made 148, 153, 153 and 158 steps per minute. On other machines, 6bd944d made 78 and 65.

**Wrong guess:** that fewer bytes up would shorten the step by as much. The first prototype made 135 with keys and 137 without. The sum returns in full, and
[the scheduler](link-scheduler.md) already overlaps that download with the upload, so on a symmetric link the downlink sets the time.

**Second wrong guess:** 6fa47b9 sent the keys last, so that their three large sums would not overflow the downlink together. A trace then showed those
sums taking 65 ms after everything else had arrived. The bank's window already prevents the overflow, so the keys go first again.

## The roofline, and the next step

At 100 Mbit/s, the sum's download takes 162 ms. With the activations, `u` and two round trips, the chain is about 245 ms without any computation, and about 300 ms
with it. So 200 steps per minute is the limit of this design, and the cluster's median step is 15% short of it.

The next step is to take the table's download off the chain. A bank needs only its next batch's rows at once. It could fetch those with the same point functions, as
private information retrieval, and receive the rest while its downlink idles.

## What the port changed

The point functions were not ported. [Sketches](sparse-embeddings.md#against-the-point-functions) shorten the download too, and need no expansion of the table
at a server, but a job must ask for them with `sparse = true`. Without that key, a bank still sends the whole table, as a [narrow sum](narrow-sums.md) between hosts.
