# The further cases of the agents' finds

**Problem.** Each of the 25 finds about the agents of 0c1e8b0 names further cases with the same cause, mostly by reading. The fixes were tested with each find's first trigger.

**Method.** "Run once" is a script that is not in the repository. It started real agents and nodes on loopback, on 32 shared cores. No case was run on 0c1e8b0,
so a pass does not show that the case ever failed. Each fix of the code has a test that fails without it.

**Result.** Seven of the 41 cases failed. The finds' own scripts ran again: 24 of 25 pass. `cancelled_run_is_released` stops at the new status 2 of `cancel`, and a copy that accepts it
passes, although [the other replica still releases the model](bugs/unconfirmed-cancellation-shown-as-final.md).

| Find | Case | Test or run | Result |
|---|---|---|---|
| `warm_start_from_replaced_model` | An amendment replaces the starting model at every bank | Run once | Passed: the run waits, and then trains from the named model |
| | Only one bank's file changes | Run once | Passed: it waits, and finishes once the file is back |
| `local_agents_ignore_new_data_directory` | A bank that only the new directory has | Run once | Passed: the reference's digest |
| | A validation file that is added later | Run once | Passed: the reference's metrics |
| `finished_run_shows_earlier_export` | A replica is down while an amendment continues the run | Run once | Passed |
| | A replica is down at the end | Run once | Passed |
| `verification_shows_unverified_model` | A rewind under `defer` gives another model | Run once. The model differed by its release step, not by a deferral | Passed |
| `cancelled_run_is_released` | A later amendment to fetch the model | Run once; `test_final_state_never_changes_in_any_order_of_arrival` | Passed: no state changed. An agent at which the run is `cancelled` refuses the amendment |
| `cancel_after_release_succeeds` | No fault, between the export and the last outcome | Run once; `test_cancellation_reports_a_model_that_arrives_while_the_silo_stops` | [Failed; fixed](bugs/cancel-succeeds-during-export.md) |
| | The missing outcomes never arrive | Run once, with two emptied agents | Passed: `cancel` is refused, and the emptied bank gets the model |
| `model_fetch_fails_finished_run` | A bank has removed the dataset from its policy | Run once | Passed |
| `departed_bank_reopens_finished_runs` | Runs that the bank rejected or cancelled | Run once; `test_departed_banks_statements_reach_an_empty_disk` | Passed |
| | Runs that are newer than a restored backup | Run once | Passed |
| `finished_bank_floods_audit_log` | A server lowers `max_steps` | Run once | Passed: no further statement in 8 s |
| | `find_disclosure_conflict` | `test_finished_bank_signs_no_further_outcome`, with a substituted conflict | Passed; not run on processes |
| `leaving_banks_cancellation_blocks_slot` | The party's agent is down at the cancellation | Run once | Passed |
| | It is restored from a backup | Run once | Passed |
| | The leaving bank's `failed` outcome | Run once; `test_one_endorsement_suffices_for_a_departed_banks_failure` | Passed |
| `added_worker_stalls_running_run` | A worker is removed | Run once, with three killed nodes and a restarted agent | Passed |
| | `local-agents` with new ports and `--workers` adopts runners | Run once, with three killed nodes; `test_local_agents_stop_the_runners_that_have_the_earlier_ports` | [Failed; fixed](bugs/local-agents-adopt-earlier-ports.md) |
| `failed_replica_zero_fails_run` | One worker among several fails | `test_run_finishes_without_a_failed_node_of_a_server` | Passed |
| | A coordinator with a standby fails | The same; `test_run_fails_with_a_coordinator_that_has_continued_without_its_standby` | Passed with a current standby. With one that was down: [failed; fixed](bugs/stale-standby-counts-as-spare.md) |
| | A standby on a worker's machine fails | Run once | Passed |
| `evaluation_shadows_warm_start` | Two runs share a digest, with differently sealed files | `test_policy_selects_among_continuation_files_of_one_digest` | [Failed; the remedy now works](bugs/continuation-files-share-a-digest.md), and the first attempt still fails |
| `verification_after_bank_change_never_starts` | A mistyped run ID | Run once | Passed: `submit` has status 2 |
| `new_bank_cannot_continue_from_export` | docs/deployment.md hands over an export | Reading | Failed; the page now names the continuation file. Its steps were not run |
| `deleted_agent_cache_fails_verification` | Nodes that are started by hand | `test_silo_starts_without_its_agent_after_the_cache_is_deleted` | [Failed; fixed](bugs/deleted-cache-stops-manual-silo.md) |
| `verification_needs_both_servers_directories` | A bank has an empty disk | Run once | Passed: `this bank lacks the model` |
| `slow_bank_cannot_fetch_model` | A slow scan of a local table | Run once, with the silo paused for 110 s instead | Passed; no large table was scanned |
| | The bank's agent starts late | Run once, 110 s late | Passed |
| `lowered_concurrency_limit_ignored` | The default `max_memory_gb` after a change from 4 to 1 | Run once; `test_lowered_concurrency_limit_holds_back_the_later_runs` | Passed: one of four runs starts. Memory was not measured |
| `lowered_private_limit_fails_approved_run` | A raised limit is restored before a run starts | Run once; `test_lowered_limit_keeps_an_earlier_approval` | Passed |
| | A fetch of such a run | Run once | Passed |
| `agents_hide_expired_certificate` | A certificate is not valid yet | Run once | Passed: `submit` and the bank's log name it |
| `large_sweep_blocks_slow_agent` | `submit` sends the sweep as one line | Run once, 16 MB at 4 Mbit/s; `test_second_server_gets_a_sweep_whose_upload_exceeds_the_idle_timeout` | [Failed; fixed](bugs/slow-submission-loses-second-server.md) |
| | An emptied agent gets 64 submissions per batch | Run once, from one sweep at 4 Mbit/s | Passed in 65 s |
| | `Inventory` is one line | `test_inventory_is_not_limited_by_one_line`, `test_slow_message_does_not_time_out_while_it_progresses` | Passed; not run on a slow link |
| `statement_inventory_exceeds_line_limit` | Rotations add keys to the inventory | `test_inventory_is_not_limited_by_one_line`, `test_statements_stay_verifiable_after_a_rotation` | Passed; no large log was rotated |
| `recovered_agent_counts_old_submissions` | One bank supplies only 256 old runs per hour | Run once, with 600 runs; `test_recovering_server_does_not_count_old_submissions` | Passed |
| `runs_wait_exits_zero` | A rejected run, and a cancelled one | Run once; `test_waiting_for_a_failed_run_is_an_error` | Passed |
| | A verification that does not pass | Run once, with a bank that lacks the model | Passed |

**Not run on processes:** a disclosure conflict at a finished bank, the steps of docs/deployment.md, a large inventory on a slow link, and a rotation of a large log.
**Run with a substitute:** the slow scan, the other model under `defer`, and the batch of separate sweeps.
