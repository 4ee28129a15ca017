# Reading the code before 0.3.0

A model that did not write the code read what stands behind the [promises](../docs/promises.md) for the features that had only been tested apart.
Each suspicion became a scripted simulation. Reading found every fault below, and random schedules found none.

| Fault | Effect | Entry |
|---|---|---|
| Restored banks elected stale standbys at both servers | Confirmed steps were replaced unnoticed | [Lost votes](bugs/lost-votes-second-coordinator.md) |
| A returning coordinator won a tie against the one with the final plan | Banks got a second sum of a step | [Returning coordinator](bugs/returning-coordinator-lacks-final-plan.md) |
| The helper refused a final plan after the loss of four disks | The run waited until a coordinator restarted | [Refused final plan](bugs/final-plan-refused.md) |
| A late attempt's plan became final before its cancellation | The step waited for the late bank | Below |
| A bank with consent remembered a validation that a rewind had lost | It uploaded nothing ahead until the next export | The wait protects only a bank without consent, so only that waits now |

## Cancellation

`run_first` passed a cancellation on one event loop iteration later per level of nesting, and it and `run_all` returned before their children had ended.
That [corrupted a gradient](bugs/closed-streamed-attempt.md), and three callers had their own guards.

| Option | Result |
|---|---|
| `asyncio.TaskGroup` | It waits for its children, but cancels them only once the parent runs again. It also raises exception groups |
| `asyncio.gather` in both | It cancels at once, but an error returns before the siblings have ended |
| **Chosen:** the parent awaits a future whose `cancel` cancels the children | `Task.cancel` calls it, so one call reaches the whole tree. The children are scheduled before the parent, so their cleanup usually costs no further iteration |

With 4 children that each yield once, `run_all` took 41, 47 and 44 µs before, and 38, 45 and 40 µs after. `run_first` took 32, 38 and 31 µs, and then 32, 30 and 28 µs.
These alternated on a busy machine, so they show only that neither is slower. Ruff now refuses `asyncio.wait`, `gather` and `wait_for` in nodes.
In Python 3.11 the last can swallow a cancellation, for which a parent would now wait for ever.

A sibling can still run in the iteration between a child's end and the end of the scope. So the orchestrator marks a late attempt itself, as it does a failed one.

**What went wrong.** The first version halted 3 of 489 tests, all on real processes, with "the helper accepted an attempt twice". Awaiting a task passes a cancellation
to it, so a failure now cancelled the attempt's future for `Accept` before the attempt was dropped. The simulation's tests and 472 random schedules had passed, because it rarely delivers a message
between two iterations. That `await` is now shielded (`tests/simulation/test_late_acceptance.py`), and every other future of the nodes was read for the same fault.

`test_paused_bank_without_a_replica_delays_no_commit` failed too, with a gap of 0.40 s against a limit of 0.39 s. That gap began after the pause had ended, and had two of the simulation's random
disk delays, of 74 and 81 ms. The test now runs without those outliers, as the other tests of gaps do. Its limits are the same.

## Read without a find

| Subject | Why it holds |
|---|---|
| Two runs of one job with one storage key | Every keystream derives from a bank's fresh seed or from the attempt ID, which has a nonce of each server. The key that a server shares with the banks is equal in both, but only seeds derived from it and that ID mask anything. `test_concurrent_runs.py` now compares all keys |
| An overflow during a top-up, a takeover or a step that runs ahead | A worker keeps a term only at the same width. A new orchestrator proposes a narrow sum again, and the bank refuses it again |
| A lost worker during a top-up | The loss discards the base, and a restarted worker fails the attempt |
| Sliced checkpoints | A replay that skips steps starts a new rotation, and a bank with a missing slice requests each checkpoint's payload and serves no attempt |
| The copy of a final plan to a standby | Seeds wait for it from the start of the last copy before an admission |

## Random schedules

`python -m simulation --combined` adds standbys, lasting losses of coordinators and workers, restarts of all coordinators and one overflow to jobs with top-ups, streaming or neither.
No schedule below had a violation or a stall. The first row ran while the fixes were made, and the next four before the shield.

| Schedules | Count | Events |
|---|---|---|
| Combined | 72 | |
| Combined | 100 | 881 activations of a coordinator, 421 lost nodes, 190 top-ups |
| Combined, with sliced sparse tables | 100 | 925 activations, 466 lost nodes, 127 loads of a checkpoint or snapshot |
| Sliced tables with damaged disks, continued runs and best weights | 100 | 49 restores of both servers, 438 loads |
| Streamed jobs with early ends and rewinds | 100 | 143 restores of both servers, 691 exports |
| With a preemption after half of all iterations, in place of 5%: 232 ordinary, 116 wide, 115 streamed and 117 combined | 580 | 227 restores of both servers, 1,033 activations, 190 top-ups |
| Seeds 0 to 299, ordinary and wide, on the final code | 600 | |

None of the faults above was reproduced on real processes, except the one that the first version of the cancellation added.

## A takeover with an empty disk

`test_random_faults_lose_no_step[6]` failed on 31f60464 with "helper.1 takes over without a confirmed record". The check was wrong, and no step was lost.

1. `helper.1`, active in term 3 with every confirmed record, lost its link to `helper` and asked for votes.
2. The test emptied its disk 3 ms later. It counted as redundant, because no vote had arrived.
3. The banks elected it. A full disk kept the new process from connecting to `helper`, so it took over with those votes and no record.

An elected coordinator that loses its disk is meant to do that, and then copies the other server's chain. The check allowed it only where a scripted test said so.
Later commits only shifted the schedule: a scripted version of the sequence failed on both 31f60464 and 83c5b4c3.

| Option | Result |
|---|---|
| Refuse votes that an earlier process requested | The banks vote once per term, so the run would wait for the other coordinator, which may be lost for good |
| Empty no disk during an election | The schedules would no longer reach this case |
| **Chosen:** after a disk loss, check the record count of the request, in that term only | The faults and seeds are the same, and every mutant is still detected. Seed 6 passes on 31f60464 with the reference's model |

`tests/simulation/test_inherited_votes.py` has the sequence with empty and old disks. At one server, training continues. At both, the run halts with
"The servers lack record", and continues from the standbys' chains after a restart.

| Schedules | Count | Violations |
|---|---|---|
| That test's, seeds 7000 to 7399 on 83c5b4c3, with the old check | 400 | 0 |
| The same faults, but each disk is emptied up to 12 ms after a cut of its replica link, with the old check | 120 | 44, all this message |
| Those, with the new check | 120 | 0 |
