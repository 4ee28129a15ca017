# With sliced tables, an emptied spare could fail to catch up

**Status.** Fixed.

**Found by.** The independent `core` test.

**Symptom.** On a link with three times the rate of training, a spare stayed 50 to 58 steps behind, and discarded its loaded slices at about every
second checkpoint. Its status was `training`.

**Cause.** A replay starts at the oldest retained checkpoint, which the next verification prunes. The workers also send the replaying silo every live
sum, so its link carries two sums per step and a slice per interval.

**Fix.** A server prunes no payload that a connected replica has yet to apply, up to one further rotation or 1 GiB, whichever is more. It ignores a replica that lags by more.
A disconnection releases the payloads, and so does [a nearly full disk](lagging-spare-fills-server-disk.md). Jobs with one slice prune as before.

The first analysis held that the workers must also omit a replaying replica. That was wrong: the replay is slower than training only for one rotation, because
the spare verifies later checkpoints without downloading them.

Real processes with 5 slices, `checkpoint_interval = 10`, 0.3 s per step, and a spare whose link had three times the rate of the sums. Each is one run, with the reference's digest.

| Seconds after the spare's start | 11 | 23 | 35 | 65 | Server's payloads |
|---|---|---|---|---|---|
| Its lag in steps, before | 53 | 53 | 53 | 53 | 76 MB |
| After | 50 | 35 | 1 | 0 | 90 MB |

**Cost.** That disk space, while a replica lags. The spare's downlink still needs over twice the rate of the sums, as does any bank that sends and then receives a sum within a step.

**Test.** `test_slow_replay_of_a_spare_keeps_its_loaded_slices`, `test_lagging_spare_delays_the_pruning_only_for_a_bounded_time`.
