# Simulating the production nodes: additions

Commit 05ad4cc, which was never released, added this text to [simulation.md](../simulation.md). Its paths and links refer to that commit.

## Standbys and lasting faults

Every fault above ends by itself, so a system that merely waits passed. Half of the schedules now also draw a fault that lasts until the
last step has committed: a lost worker, replica or coordinator, or a cut or resetting link. A coordinator is lost only after the other faults,
which tests that they have left the standbys usable. Half have standbys, with partitions into two pairs and faults inside a takeover.
The checker also samples every status twice a second, and rejects `training` without a recent commit.

| Commit | Schedules | Failed |
|---|---|---|
| 08baaed | 4,000 | 1 |
| 061c97d | 10,000, from seed 100,000 | 5: three faults of the system, and one of the checker, which required an empty sum to be applied |
| e65a697 | The same 10,000, at 0.80 CPU-seconds each. They had 13,936 aborts and 11,907 `begin_term` events | 0 |
| e65a697 | 3,000 with two standbys, two workers per server and two replicas of every bank | 0 |

The faults are listed with [standbys](../standby-coordinators.md#faults-that-the-tests-found),
[membership](../membership.md#faults-that-the-tests-found) and the [range checks](range-check-results.md#a-deadlock).
Random schedules found none of the membership faults, because each only cost time or named the wrong party. `scripted.py` runs one
chosen fault with bounds on the gap, the aborts and the status.

The mutant that exits before its last acknowledgement is no longer detected by a run that does not end, because a coordinator now gives up
after `--rejoin-timeout`. A scripted run detects the delay.
