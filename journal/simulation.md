# Simulating the production nodes

## The problem

The 10,000 simulated schedules ran a hand-written coordinator and silo (296 lines) around the real
ledger, on a hand-written disk. They had no workers, prefetch, deferred update, concurrent checkpoint,
replica or end of a run. Of 13 planted bugs, 4 changed only the simulation's own code. A rewrite of the
data path would have passed all of them untested.

## Where to substitute

| Part | Chosen | Rejected, without a measurement |
|---|---|---|
| Clock and threads | One small asyncio event loop per process, on a shared heap of timers | One shared loop, as before. It cannot pause a process, because production code calls `asyncio.sleep` directly |
| Network | `NodeOptions.endpoint_type`, the only edit of production code. Messages are still encoded and decoded | Sockets below the real TLS stream. That adds a handshake per reconnection and depends on the transport's internals |
| Disk | Real files in `/dev/shm`, with `fsync`, `rename`, `pwrite` and SQLite's commits intercepted | A substitute for `ServerDisk`. A missing fsync in the production code is then invisible, and other state files are not covered |
| Randomness | `secrets.token_bytes` and `os.urandom` return the schedule's generator inside a process | A generator argument in every class. A wrong argument in production would break P4 |

The disk choice paid off at once. The storage code was rewritten while the simulation was written (no
records in memory, a second connection, a repair into a new database), and the simulation needed no
change for it.

A SQLite file is modelled as a list of serialized versions, one per unsynced transaction, because Python
cannot intercept SQLite's own fsync. The simulation therefore trusts SQLite's atomicity.

The checker uses no message type. It reads the stored chain with its own query, and observes
`Monitor.record_commit`, any `Record` in a message to a silo, `FingerprintLog.append_seed` and
`SiloState.apply_step`. Fault points are named after message classes and file names, so a new message or
file gets faults by itself.

## Cost

The target was 0.3 CPU-seconds per schedule. It is 0.43 to 0.45 on a machine with a load of 20 to 35 on
32 cores. The profile is flat: no function has more than about 2% of the time by itself, and the reference run has
3%. A schedule therefore has 4 to 7 steps and 1 to 16 faults, where the old one had 30 faults.
Adam, clipping and three workers are drawn less often than the cheap options.

At adde4bf, seeds 0 to 9,999 passed in 217 s on 20 processes. In 20 of them, the operator had to serve a
late spare replica.

## Bugs that it found

| Bug | Frequency | Fix |
|---|---|---|
| A task of an ended session raised `IndexError` in `Orchestrator._open_successor` | 15 of 600 schedules | It checks for dropped attempts |
| A worker exited right after sending its acknowledgement of the end. If the connection lost it, the coordinator waited without limit | 2 of 600 | The coordinator answers with `Finish`. Until then the worker reconnects, for at most `--linger` |
| A power loss just after the end left the last export unconfirmed on the orchestrator, which waited for a helper that had exited | 1 of 700 | The confirmation of an export is fsynced |
| A task that was cancelled just after its child had failed on a full disk logged that as an internal error | 1 of 10,000 | `discard_futures` also retrieves the error of a task that it cancels |

A spare replica that is down at the end, and of which the orchestrator does not know, cannot tell the
end from an outage. The simulated operator restarts the coordinators for it, as the manual says. Any
other node that does not exit is a violation.

## Mutants

A mutant replaces text in a production function's source, and swaps the function's code object. If the
text is gone, the test fails. 19 of the 21 were detected by unfocused schedules, most within the first 5
seeds. The other two were not in 81 and 90 schedules, and each showed a missing fault:

- An exit before the last acknowledgement needs a fault at a message that occurs once. One fault kind
  now waits for a point that its node has never reached.
- With the silos' heads ignored, the running silos still refused the rewind from memory. A restore of
  both servers now also restarts the silos in half of the cases.

A sum that is released under a plan that can still change was detected once in 86 schedules. With a fault
that strikes a silo while a server writes its payloads, it was detected in 4 of 30 focused ones.

Those counts are from before the sharded data path. After that rewrite, five mutants failed because their
text was gone or a message had changed, and three constants in `seams.py` had new names. The early release
is now the real one: `has_final_plans` under `defer` was detected in 3 of 45 focused schedules. A cached
state that is kept after an abort shows as a run that does not end, and gave no wrong sum in 26 schedules.

## Wrong guesses

- The test for plaintext first flagged messages inside one server. Its share of a zero gradient is
  zero, which tells it nothing. Only messages between parties, and stored payloads, are tested now.
- A missing storage mask was detected in only 3 of 265 schedules while only messages were tested. A share
  is uniform even without the mask.
- One of the first 10,000 schedules halted with a payload that neither server had. The checker had taken
  a missing file for the empty payload of a job without silo weights, and so let the other copy be lost.
- A fixed limit of 10 unreferenced payload files failed 2 of 10,000 schedules of the sharded data path,
  in which a server was killed at the end. The limit follows the store's own (20) again, as it did before.
- The table reader's thread pool deadlocked on simulated threads. Tables are now read once, outside the
  simulation.

At commit 67450d3, with the sharded data path, seeds 500,000 to 510,199 all passed, in 0.45 to 0.68 CPU-seconds each.

`pauses.py` stays. It tests the straggler policy's gaps and throughput over hundreds of steps with
modelled computation times. Here computation takes no simulated time, and a step costs real CPU time.

## Later work in commit 05ad4cc

That commit was never released, and the paths in this section refer to it.

### Standbys and lasting faults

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

The faults are listed with [standbys](standby-coordinators.md#faults-that-the-tests-found),
[membership](membership.md#faults-that-the-tests-found) and the [range checks](range-check-results.md#a-deadlock).
Random schedules found none of the membership faults, because each only cost time or named the wrong party. `scripted.py` runs one
chosen fault with bounds on the gap, the aborts and the status.

The mutant that exits before its last acknowledgement is no longer detected by a run that does not end, because a coordinator now gives up
after `--rejoin-timeout`. A scripted run detects the delay.

## What the port changed

The general schedules have no standby and no lasting fault. `test_membership.py` scripts the loss of workers with `scripted.py`, and `test_standbys.py` has
its own scripted and random runs, written for the [new standby design](standby-coordinators.md#what-the-port-changed). The counts above do not apply to them.
