# A standby with a smaller disk filled it, and stayed full

**Status.** Fixed. Release 0.3.0 has the code of the second cause.

**Found by.** The independent `core` test, on real processes.

**Symptom.** A job with sliced tables kept 45 MiB on a server, and a spare replica replayed over a link of 30 Mbit/s. The active coordinator had 2 GiB of disk.

| Standby | Before | After |
|---|---|---|
| 130 MiB, connected | Full within 16 s, and still 400 steps behind after the spare had caught up | Current throughout |
| 110 MiB, restarted during the replay | Full, and still 570 steps behind after the spare had caught up | Full during the replay, then current |

Before the fix, the loss of the active coordinator then stopped training. After it, the standby took over in both runs.

**Cause.**

1. [The retention for a lagging replica](lagging-spare-fills-server-disk.md) considered only the active coordinator's free space.
2. A standby removed no payload until a copy was complete. The files of a failed copy therefore kept the disk full, although no record needed them any longer.

**Fix.**

1. The standby's answer to each batch includes its free space, and the smaller disk limits the retention.
2. Before a connection's first copy, the standby removes the payloads that neither its own chain nor the active coordinator retains. A complete copy would remove them too.

**Rejected.** Removing the payloads of the standby's own chain first. Its directory would then be no valid backup during the copy, so a returning standby still needs space for both.

**Cost.** One `statvfs` call at the standby and one more integer in its answer, per batch.

**Test.** `test_lagging_spare_does_not_delay_the_pruning_while_a_standbys_disk_is_nearly_full` and `test_obsolete_payloads_of_an_interrupted_copy_are_removed_before_the_next`.
