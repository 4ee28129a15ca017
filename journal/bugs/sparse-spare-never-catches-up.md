# With sliced tables, an emptied spare may never catch up

**Status.** Open.

**Found by.** The independent `core` test.

**Symptom.** On a link with three times the rate of training, a spare stayed 50 to 58 steps behind, and discarded its loaded slices at about every
second checkpoint. Its status was `training`.

**Cause.** A replay starts at the oldest retained checkpoint, which the next verification prunes. The workers also send the replaying silo every live
sum, so its link carries two sums per step and a slice per interval.

**Fix.** None yet. Delaying the pruning alone does not suffice, because this replay is slower than the training, and it lets one replica fill the
servers' disks. The workers must also omit a replaying replica, which changes the protocol. A larger `checkpoint_interval` avoids it.

**Test.** `test_slow_replay_of_a_spare_keeps_its_loaded_slices`, which is expected to fail.
