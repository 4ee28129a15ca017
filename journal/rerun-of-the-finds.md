# A rerun of the independent tests' finds

**Problem.** Each find of the independent tests of 6bd944d and 0c1e8b0 has a script that shows it on real processes. The fixes since then touch the same code, so one could have undone another.

**Method.** Every script ran once on 7547abb6, four at a time, on 32 cores at a load of 25 to 90. An outdated script was copied and adapted so that it keeps its trigger.
The adapted copies were not run on the releases that had the bugs, and no script was run without its trigger.

**Result.** No fixed bug was back. One fix was incomplete and is now repaired, and one find had been fixed only in part.

| Finds of 0c1e8b0 | Scripts | Passed | Outdated | Incomplete fix | Open |
|---|---|---|---|---|---|
| Confirmed steps, standbys and recovery | 28 | 27 | | 1 | |
| Disclosure and access | 16 | 14 | 2 | | |
| Models, metrics and verdicts | 42 | 40 | 2 | | |
| Inputs and connections | 35 | 34 | | | 1 |
| Agents | 25 | 24 | 1 | | |
| Stalls and growth at the limits | 14 | 13 | 1 | | |
| **Finds of 6bd944d** | 104 | 100 | 3 | | 1 |

After the repair, the groups for confirmed steps, inputs and stalls ran again on 22c54b8e: 28, 34 and 13 passed, with no new failure.
Six of the passing scripts ran again by themselves, because they need an earlier release, Python 3.14 or GCC 9. Another 16 finds of 6bd944d no longer applied to 0c1e8b0, and were not run.

## Bugs

| Find | State |
|---|---|
| `suspects/foreign_plans_block_final_plan` | The fix ignored another run's plans only if they named their run, so a file of 0.3.0 still stopped a new run. [Repaired](bugs/foreign-plans-block-final-plan.md), and the unchanged script passes |
| `inputs/categories_merge_and_split` | Two of its nine pairs were refused then, and six are now. [`NA` in a CSV file](bugs/codes-resemble-one-value.md) and [two counts or numbers](bugs/notations-split-in-scoring.md) have the bytes of other ordinary tables |
| `arithmetic/refusal_names_wrong_layer`, of 6bd944d | Still [a known issue](bugs/range-error-names-two-layers.md): the error names both fused layers |

## Outdated scripts

Each adapted copy passed.

| Find | Reason | Adaptation |
|---|---|---|
| `access/idle_metrics_connections_stop_node` | It prints the helper's last error, and there is none | Print it only if it exists |
| `access/failed_result_is_outdated` | It alters `result.json` to get a `failed`, and a verification now refuses that file | Alter the copy in `release.v1` too |
| `access/sparse_verification_has_no_snapshot` | It takes the lowest step in the helper's status. That is 0 for a moment, while a resumed replay repeats the setup's sums. The script passed on its second run | Ignore step 0. With those sums slowed, the status showed 100, 0, 75, 76 and so on |
| `secrecy/warm_start_defeats_seed_rule` | Its first run is below the new minimum per class | 0.8% fraud instead of 0.2% |
| `power/standby_role_hides_failed_range_check` | It starts a new run with only the two standbys, which the banks no longer elect | Make them active by takeovers, and give consent |
| `agents/cancelled_run_is_released` | `cancel` now exits with 2 if no server's agent confirms it | Accept that status. The other replica still finishes the run, as the error says |
| `history/run_ahead_on_stale_weights`, of 6bd944d | Its validation file copies training rows, which is now refused | Rotate one column of that file |
| `inputs/period_category`, of 6bd944d | Its table's second half repeats the first, which is now refused | Distinct amounts |
| `inputs/skipped_bank_directory`, of 6bd944d | Two banks have the same file, which is now refused | Distinct rows |

`leads/continued_schedule_differs` passes because the documents now state the condition on the schedule. The two digests still differ.

## Before the release

The finds of 6bd944d ran again on 99768bc7, and those of 0c1e8b0 on e119cb20, at a load of up to 110 on 32 cores. No fixed bug was back.

| Finds | Scripts | Passed at once | Passed in a second run | Outdated, and the adapted copy passed | Open |
|---|---|---|---|---|---|
| 0c1e8b0 | 160 | 153 | | 6 | `inputs/categories_merge_and_split` |
| 6bd944d | 104 | 96 | 4 | 3 | `arithmetic/refusal_names_wrong_layer` |

- Two of the second runs needed GCC 9 or Python 3.14.
- `recovery/local_copies_older_model` and `storage/validation_replay_time` first timed out before their triggers, while waiting for a restart and for step 1,200. The load is the probable cause, which was not shown.
- `access/sparse_verification_has_no_snapshot` now passes unchanged.
- `user/local_agents_ignore_new_data_directory` is newly outdated, because a second private run on one dataset [waits for approval](bugs/runs-with-different-seeds-subtract.md). Its copy approves that run.

On 1b39f925, `make demo` passed in a fresh clone, and `duotrain demo` from a wheel and from a git URL, each in a new environment.
