# Commit, recovery and their simulation

## Problem

The orchestrator must never train past a step that the helper lacks, and a restored or duplicated server must never replace a
step that was reported. These cases are too rare for real-process tests to find by chance.

## Design

The alternatives in this table were rejected by reasoning and were not built.

| Decision | Alternative, and why not |
|---|---|
| The orchestrator's fsync decides, and a helper that missed the commit copies the record | A prepare message from the helper adds a one-way delay to every step |
| One task per session runs the state machine; callers only submit events and wait | Running the protocol inside `commit` needs shielding against cancellation at every await |
| The machine is straight-line `async` code against a four-method `Host` | Explicit states and returned effects would spread the copy procedure over many states |
| Catch-up stores payloads first, then all records in one transaction | Appending batch by batch leaves, after a crash, a chain whose newest state is missing |
| The orchestrator discards an unconfirmed record if the helper has confirmed another | Halting would let a second orchestrator, started by mistake, stop the run. Two confirmed records always halt |
| The servers exchange their rewind approvals | If each checked only its own, a silo could reset its head at the first server and show the second a clean one |
| Before halting for a silo's head, a server probes its peer | A stale copy with a half-open session would ask everyone to rewind a healthy run |

## The simulation

Simulating only the state machine would leave out cancellation and the disk thread, where the races are. Instead an asyncio
event loop with a virtual clock runs the production `Ledger`, `Session`, `Store` and `SiloHeadStore`. Only the two disk classes are
replaced. The coordinators and silos are a model whose weights are one integer, so the P4 and P5 checks cover the mask seed
derivation and the model's attempts, not the real nodes. A schedule takes about 90 ms.

The first 3,000 schedules, with an earlier fault mix, found no product bug, and neither did the 100 in the test suite. The first full run of 10,000 had
10 failures, from two product bugs and four mistakes in the simulation.

| Seeds in that run | Cause | Fix |
|---|---|---|
| 538, 4793 | **Product bug, wrong weights.** A replaying silo skipped pruned steps, applied a validation record and reconnected to a server that had pruned less. The next step's number followed the validation record's, so the order check passed | The check follows the step of the weights, which only setup, step and checkpoint records advance |
| 196, 8696 | **Product bug, needless halt.** A payload of the unconfirmed record became corrupt after it was written, and the helper could not copy it | The session ends, and the next one discards the record |
| 1346, 2573, 3797 | The helper's fsync failed, the orchestrator lost its disk, and a later copy of the helper revived the failed transaction. That is a real fork, which halts by design | Backups and copies of the helper no longer contain failed transactions. A test on real files covers the halt |
| 3368 | The injector erased every silo that had seen the lost record | No silo disk is damaged while a rewind awaits approval |
| 2307 | Files were counted in the middle of a synchronization | They are counted one simulated second later |
| 3559 | The model coordinator let a delayed old connection replace a silo's new one | It keeps both, like the real registry |

An earlier version of the checker also failed 4 of 3,000 schedules because a restored orchestrator completed a decided record
from its backup before the silos' heads were checked. The two traced schedules still halted afterwards. The checker now counts such a record as part of
the backup, and still refuses any new record before the approvals.

After these fixes, which change what a seed does, seeds 0 to 19,999 all pass (10,000 take 2 min 47 s on four processes). Each product
bug also has a direct test. Together the schedules had:

| Event | Count |
|---|---|
| Confirmed records | 859,193 |
| Kills, power losses, pauses | 32,517, 32,587, 32,764 |
| One-way partitions | 46,080 |
| Old, empty or corrupt server disks | 36,204 |
| Switches between two copies of a server | 22,407 |
| Restores of both servers, and halts for a rewind | 6,714 and 17,456 |
| Attempts cancelled after the decision | 17,408 |
| Unconfirmed records discarded | 366 |

## Planted bugs

| Bug | Schedules until detected |
|---|---|
| Acknowledgement before fsync; no payload fsync; no database fsync at start-up; payloads not copied | 1 each |
| A step number committed twice; a step replayed twice, with and without the silo's check | 1 each |
| Attempt ID from the record count; mask seed without the attempt ID | 1 each |
| A skipped silo; no storage key check | 1 each |
| Rewind without the servers' approval | 7 |
| Silo heads ignored | 76 |
| No probe before halting | Not in 200. Probably the model's silos stay connected to the stale copy and block progress until its session times out. A direct test covers it |

The 20,000 seeds above were run before the deferred update and the [independent review](independent-review.md)'s
changes to the fault injector. After those, seeds 0 to 9,999 pass.
