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

## The commits after that reading

A further independent test covered the last commits. It found no wrong result, lost step, leak or stall.

| Commits | Check | Count | Result |
|---|---|---|---|
| f8835d1b, 942f16a8, cd1d2434 | Random schedules in which the queue sends one `Announce` or `Close` per 0.5, 3 or 10 ms. With top-ups, half use tail probes, and only five banks must store a plan | 126 with 14 banks and 130 top-ups in all, 72 of a private job and 30 of any job | No violation |
| The same, e9add972, d69ecd21 | Real processes with `defer`, 12 banks, 7 workers and `single_host` | 100 steps, 23 pauses of banks, and SIGKILL to two workers and the helper | The reference's digest |
| d45570b4 | `plan_step` and `can_fill_batch` against 0.2.0, for 2 to 1,000 banks, also of equal sizes | 20,000 steps of 500 jobs: 3,096 deferred, 5,682 refused | Equal. Each deferred plan is mixed with its base, and all debts end at zero |
| e9add972, d69ecd21 | A `local` run of 0.2.0 with 7 workers resumes with 3 shards | 2: SGD with `wait`, Adam with `defer` | The reference's digest. `verify` and `audit` pass, and `verify --distributed` on the second |
| e9add972 | A bank, a worker or either coordinator restarts with another `single_host` | 4 | Refused, with the key's name. The run ends correctly with the right file |
| a6bf718f | Products against NumPy with AMX, AVX-512, AVX2 and portable code: five layouts, block edges, extreme limbs, and 1 to 64 bits | 30,611 on each | Equal |
| fe2ae002 | `audit` of a run of 0.2.0, with the evidence of either release | 2 | Passed |

af6bc5e2 and 4a083882 were read, and the latter's tests were run. The schedules above have at most 14 banks, so they imitate a long queue by its delay.

**Timing of the AVX2 product.** For 144 x 256 x 192 words and 43 bits, left operands of zeros, sparse rows, dense rows and the largest value took 710 to 717 microseconds
(medians of 500). Entries of 2**17 and uniform ones both took 1,079. So only the choice of the kernel shows. A dealer's rows have a norm of at most 2**15 in every plan,
so it never changes: in two simulated jobs, each left operand had at most 15 bits or at least 60.

**Replaced tests.**

| Test | Finding |
|---|---|
| `test_paused_bank_without_a_replica_delays_no_commit` | As strict. With the random delay outliers, the longest gaps were 0.24 to 0.38 s with a pause and 0.25 to 0.35 s without, against a limit of about 0.36 s. Without them, it still fails under both policies if only nine successors may be open |
| `test_standby_that_has_not_caught_up_asks_for_no_votes`, `test_bank_remembers_its_vote_after_a_restart` | As strict. Their three mutants fail, and both earlier scenarios with two standbys still pass |
| `test_job_with_small_batches_is_within_the_benchmark_tolerance` (87889d9d) | **Not as strict**, as [its review](whole-run-distance.md#second-review) says: no test now expects 2e-3 of a small job's free run. It was an expected failure. The remaining test lost no assertion, and has twice the jobs and 28 gradients instead of 10 |

**Wrong guesses.**

- A postponed `Close` is lost when its session ends, so a kept bank seemed to refuse the next session's attempt at that record. The end of a session closes every bank's connection, and the bank then drops its attempts.
- A queued `Announce` seemed able to arrive after its record. A commit needs each participant's `Done`, and a retry's `Announce` is behind it in the queue.

**Left alone.** `duotrain consortium` with certificates writes a file without `single_host`, also over one that had it. That selects the usual division, with the same model.
