# Large sparse tables exceed a server's disk target, and an emptied bank replays for long

**Status.** Open. Larger slices were tried, and meet neither target.

**Found by.** The measurements of [table slices](../table-slices.md).

**Symptom.** At 64 million parameters with Adam, a server needed 5.7 GB against a target of 2 GB, and an emptied bank stopped commits for 57 s.

**Cause.** A server retains one rotation: every slice, and the sums since the oldest. An emptied bank replays all of it.

**Attempt.** A slice has a share `r` of an interval's sums, now 1/2. A larger one shortens the rotation. The runs had real processes, 4 million parameters (96 MB),
batch 4,096, `checkpoint_interval = 11` and two banks at 200 Mbit/s. Each ran three times, with the reference's digest. The last column is `check` for the job of the disk test.

| `r` | Slices | Checkpoint | Server's payloads | From an emptied bank's start to its third commit | Step | `check` at 32 million |
|---|---|---|---|---|---|---|
| 1/2 | 12 | 8.0 MB | 288 MB | 13.6 to 14.3 s | 0.17 to 0.26 s | 3.1 GB |
| 1 | 7 | 13.7 MB | 222 MB | 11.0 to 11.9 s | 0.15 to 0.34 s | 2.4 GB |
| 2 | 4 | 24.0 MB | 186 MB | 9.2 to 10.4 s | 0.21 to 0.34 s | 2.3 GB |
| 4 | Not run | | | | | 2.6 GB |

The estimate rises again because a server also holds the slice that replaces the oldest. So none of these shares reaches 2 GB, and the best saves a third of the replay.
It triples the upload that a commit waits for in every interval, from 0.3 to 1.0 s at this rate. The machine's load hides that in the step times. The share stays 1/2.

**Bounds.** Masked words do not compress. At 64 million parameters, one copy of the state has 1.54 GB and the exported weights 0.51 GB. So no schedule of checkpoints
stays under 2 GB while each server can restore the run alone.

The log has an element's value only in its slice's checkpoint. So no replay of `n` slices can start less than `n - 1` intervals before the head.
Only a new upload of the whole state could. That was the earlier design: at this size, its upload paused commits for 16 s, and a bank's download for 19 s.
Doing so on demand needs a new record kind and another 1.5 GB at each server, and was not built. A [spare replica](sparse-spare-never-catches-up.md) avoids the pause.

**Test.** `test_server_needs_under_2_gb_of_disk_for_32_million_sparse_parameters` and `test_emptied_bank_replays_at_most_two_intervals_before_the_next_commit`,
which are expected to fail.
