# A lagging spare replica could fill a server's disk

**Status.** Fixed before any release had it.

**Found by.** The independent test of [the retention for a spare](sparse-spare-never-catches-up.md).

**Symptom.** A job with 25 MB of payloads had a disk of 130 MiB, and a spare on a link of 1.5 MB/s per connection. Without a standby, the disk was full about every 7 s, which stalled
training for 1 to 2 s. With one, the full coordinator lost its role, and stayed full and disconnected after the spare had caught up.

**Cause.** The retention of up to 1 GiB ignored the free space. A coordinator that is not active prunes only after it has space to copy records.

**Fix.** A server retains nothing for a replica unless its disk has room for four more checkpoint intervals. In the same two runs, 19 MiB or more stayed free, and the standby stayed current.
At first only the active coordinator's disk counted, so [a standby with a smaller disk](standby-disk-stays-full.md) still filled.

**Test.** `test_lagging_spare_does_not_delay_the_pruning_on_a_nearly_full_disk`.
