# A second reading of the last changes before 0.3.0

A model that had not written them read these diffs, and then aimed schedules at each doubt:

| Commits | Change |
|---|---|
| d3f962b7, aa2c73b1 | Votes of restarted banks, the rank of an elected coordinator, and final plans without reports |
| c2e2e735 | Cancelling all descendants at once, and awaiting their cleanup |
| 68a2d423, 5be5f6cd, 1f856b03, a5f44537, ee3840ec | `StateFile`, and the objects per session |

It found two permanent stalls and two faulty tests, all fixed. It found no lost step, wrong model, second sum or reused seed.

## Stalls

**Restarted banks never voted if the other server had dropped its standby.** The runbook lets a server remove its standby from its own
consortium file alone. A restarted bank still expected that server's record count, which a sole coordinator does not report. The bank now
recognizes a sole coordinator by its role. Found by reading the runbook against the new rule.
Test: `test_restarted_banks_vote_if_the_other_server_continues_without_its_standby`.

**A bank waited at a standby for ever.** It had dialed by a role from before a power loss, and left a coordinator only for one of a higher rank.
After both coordinators of a server and most banks had lost their disks, the term recurred, so no rank was higher. A node now also leaves a coordinator
that reports that it is not active. This bug is older than the diffs, and 1 of 190 schedules found it.
Test: `test_bank_leaves_a_coordinator_that_returns_as_the_standby_of_a_repeated_term`.

## Tests

- The mutant `a bank votes twice in a term` survived, so its test failed. A restarted bank withheld the second vote until it had the other server's role.
  The scenario now has no standby at that server, so only the stored vote protects it.
- The simulation needed `os.memfd_create`, which conda-forge's Python lacks. The nodes did not.

## What was tried

The simulated schedules ran under the usual checker, and ended with a comparison of the models.

| Simulated schedule | Count | Result |
|---|---|---|
| One coordinator is lost at any step, and all banks restart or are restored, or all other nodes lose power | 123 | Passed |
| Every node restarts, and one coordinator of each server stays down. Then one remedy of the runbook: the old disk (26), an empty disk (28) or no standby (39) | 93 | Each waited, as documented, and each remedy ended the wait |
| Restored or emptied banks lose both elected coordinators while catching up, and meet stale standbys | 75 | No standby was elected |
| After an early sum under `defer`, every coordinator restarts, one server may lose its disks, and up to 90% of the banks restart or are emptied | 190, and 146 after the fix | The second stall, and the case below |
| After takeovers, both coordinators of a server and half of the banks get old or empty disks. The checks of terms were off | 144, after the fix | Passed |
| A node's main task is cancelled at a random time, while others are paused, cut off or have a full disk | 141 cancellations in 28 schedules | Each node ended within 3 s |
| A state file is emptied, truncated, extended or has a flipped bit | 90 files of 13 names in 30 schedules | Passed |

| On real processes | Count | Result |
|---|---|---|
| SIGTERM to up to three nodes of a run with standbys, half of the time while another is paused | 87 on Python 3.11, 74 on 3.14 | Status 0 within 2.2 s, and the reference's digest |
| A state file is replaced by a directory | 12 files | 8 errors that name the file, and 4 runs with the reference's digest |

On each of Python 3.12, 3.13 and 3.14, `tests/unit/system` and six files of the simulation gave 150 passes and one expected failure.
`concurrency.py` uses no private attribute. It relies on `Task.cancel` calling `cancel` of the awaited future, which its tests check with both event loops.
A scan of `finally`, `except` and `async with` found one cleanup in a node that awaits, `Endpoint.close`, and that has a timeout.

The fields of the silo, the coordinator and the orchestrator were compared before and after their splits. Failed checks, stored plans, releases and
announced attempt IDs still outlive a session, and a sum's overflow still outlives a pipeline. The registry's split was only skimmed.

## Left alone

- If both coordinators of a server lose their disks, the banks' old votes can elect the standby while it lacks records that the other has just copied.
  One schedule did so. The other server has those records, and the run ended with the right model.
- If every node restarts and one machine of each server stays down, an operator must start one coordinator. That is the [price of the rule](bugs/lost-votes-second-coordinator.md) for restored banks.

## Wrong guesses

- A bank skips the comparison once it has accepted any record, even the setup of a long replay. That is safe: it has then seen the elected coordinator's role, and stored a vote for it.
- A streamed job seemed able to leave the helper two records ahead of a current standby. No schedule stalled for that reason.
