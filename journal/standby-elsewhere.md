# Further cases of the finds on confirmed steps and standbys

**Problem.** Each of the 28 finds of 0c1e8b0 in this area names other cases that may have its cause. [The rerun](rerun-of-the-finds.md) covered only the finds' own scripts.

**Method.** Each case has an existing test, a new one (+), or a manual run with real processes, with 2 to 4 banks. Those marked (2) ran before and after the last change of the election, and the others once.
None ran on 0c1e8b0. "Kept" means that the records from before the fault were compared with the databases afterwards.

**Result.** No case lost a confirmed step. Two failed and are fixed. Three more failed, and got tests that are expected to fail. The last section lists what was not run.

| Find | Case | Test or command | Result |
|---|---|---|---|
| `replaced_pair_elected_by_emptied_banks` | Banks that lose their votes elect a second coordinator | `test_banks_that_lose_their_votes_elect_no_second_coordinator`, `test_restored_banks_elect_no_coordinator_that_missed_the_election` | Passed |
| | Unelected coordinators serve banks | `test_banks_that_lost_their_disks_elect_no_replaced_pair`, `test_bank_that_reaches_only_the_replaced_pair_waits` | Passed |
| | A diverged chain is discarded without a rewind | Manual (2): both standbys return with a longer branch of the same setup record | They exit with 2; both branches kept |
| `empty_standbys_restart_the_run` | The same discard in the three finds | `test_emptied_banks_begin_no_second_run_with_new_standbys`, `test_standbys_with_an_earlier_runs_longer_chain_exit_and_keep_it`, and the row above | Passed |
| `earlier_run_standby_replaces_chain` | `term.v1` and the votes have the same key in both runs | Manual (2): a new run beside those files after four takeovers; then a takeover, and a restart of the stale coordinator by itself | It trains, and the stale one waits; kept |
| | The earlier run had a rewind, so its chain has a higher rank | Manual: the standbys have the new consortium file, the earlier one, or both runs share one (2) | They exit with 2, or never link with the earlier file; kept |
| `earlier_standby_discards_live_chain` | Any two chains that diverge without a rewind | Manual (2): a shorter branch after a restart of every node, and a longer one whose standbys start 15 s early | They exit with 2; both branches kept |
| `emptied_elected_pair_advises_rewind` | A replaced pair gives the same advice | `test_bank_that_reaches_only_the_replaced_pair_waits`, `test_rewind_is_advised_once_all_four_coordinators_lack_the_records` | Passed |
| `backfill_loses_confirmed_steps` | Banks and workers miss that halt | Manual: 247 corrupt records at the helper, and an emptied orchestrator. + `test_every_node_gets_the_halt_for_a_payload_that_neither_server_has` | **[Fixed](bugs/lost-record-halt-not-announced.md)** |
| `restore_over_running_server` | A running standby | Manual (2): `cp -a` of an old backup, 200 steps, then the loss of both other disks | It repairs itself, and the run resumes from it; kept |
| | The same without a commit before the takeover | Manual: then 50 steps, and the loss of the orchestrator's disk | The same |
| `upgrade_rewind_hides_loss` | An unused approval | Manual: d26514a approves a rewind that a newer backup makes unnecessary; the upgrade follows with and without a loss of 40 steps | `The servers lack record` with the loss, and the upgrade's halt without |
| `local_overwrites_foreign_directory` | The output of `reference`, and `local-agents` | `test_local_refuses_another_programs_directory`. Manual: both commands on such an output and on a deployment's directory | Refused, with every file unchanged |
| `lost_final_validation_blocks_private_run` | Under `defer` | `test_lost_final_validation_is_retrained_without_consent_under_defer` | **[Open](bugs/lost-final-validation-blocked-private-run.md)** |
| | Under `defer`, after a rewind to a later record, with consent | `test_spare_replicas_do_not_retrain_a_lost_release_under_defer` | Passed |
| `replaced_pair_reports_lost_records` | A bank connects to the replaced pair despite its vote | `test_bank_that_reaches_only_the_replaced_pair_waits` | Passed |
| `corrupt_coordinator_outranks_intact_standby` | A corrupt payload | `test_intact_standby_repairs_its_coordinator_and_the_emptied_other_server`, `test_corrupt_payload_at_the_active_coordinator_is_repaired_for_a_new_standby` | Passed |
| `lagging_standby_exits_finished` | Before a halt | Manual: a range error while a standby with 2.5 s per fsync has 0 of 39 records | It stores the failed check and exits with 2. Its message does not say that its chain is incomplete |
| `inbound_partition_blocks_takeover` | A crash just after the request for votes | `test_standby_takes_over_from_a_coordinator_that_crashes_after_its_vote_request` | **[Open](bugs/election-waits-for-an-operator.md)** |
| `corrupt_payload_blocks_standby` | The newest export's payload, a validation's payload, and old records | Manual, for each: an empty standby joins, then both other disks are lost | `standby` after 2 s, and the run resumes from it; kept |
| | The export's payload after the run's end | Manual | Both coordinators get the intact payload, and exit with 0 |
| `standby_never_checks_old_records` | Damage remains until a takeover | Manual: six old records and a validation's payload, then the loss of both other disks | Repaired after 2 s, and the run resumes from it; kept |
| `standby_copy_blocks_commits` | A long copy counts as a blocked disk | Manual: the find's script with 800,000 steps | Admitted after 51 s without a lost link; the longest gap was 0.3 s |
| `standby_keeps_aborted_payloads` | No backpressure for staged payloads | + `test_standby_fetches_the_payloads_that_a_full_send_queue_omits` | Passed |
| `second_standby_copy_not_refused` | Replica 0 links with the copy while the first is a candidate | Manual (2): it is cut off with the copy, the first takes over, and the links heal | Both are active for a time, but training continues; kept |
| | Then the first stops, and the other server loses its disk | Manual. + `test_second_copy_of_a_standby_confirms_no_loss_of_records_that_the_first_has` | A false report of loss, [fixed later](bugs/second-standby-copy-not-refused.md) |
| `slow_fsync_keeps_standby_out` | `begin_term` and `join_term` | Manual: a takeover and a return with 0.9 s per fsync at both coordinators | Three further steps after 8 s, and `standby` after 60 s |
| | The banks' votes | Manual: the same with 0.9 s per fsync at every bank. `test_no_event_loop_calls_fsync_at_a_restart_or_a_takeover` | Three further steps after 3 s; passed |
| `slow_bank_fsync_blocks_validation` | Other fsyncs in an event loop | That test, `test_no_event_loop_calls_fsync_at_the_start_or_the_end_of_a_run` and `test_no_event_loop_calls_fsync_for_a_deferred_plan` | Passed |
| `early_release_not_served_without_votes` | A release without a bank | Manual: both replicas 0 serve an emptied bank, and both replicas 1 the absent bank | Each gets the released digest |
| `distant_bank_misses_halt` | A bank that has long been connected to the orchestrator | Manual: the restored helper starts 8 s after the restored orchestrator | Every node exits with 2 |
| `departed_bank_blocks_release_after_rewind` | The run table cannot declare a departure | `test_stated_rewind_does_not_wait_for_a_departed_bank` | Passed: `--lost-release 0` suffices, and no such key was added |
| `full_disk_leaves_stale_head` | `finished.v1` and `pending-nodes.v1` | `test_run_end_is_stored_once_the_disk_has_space`, `test_pending_nodes_are_stored_once_the_disk_has_space`, `test_every_node_waits_for_disk_space_to_store_the_end` | Passed |
| `excluded_worker_not_used_for_unreachable_member` | The first fault is between the two servers' workers | `test_excluded_worker_replaces_the_member_that_a_bank_cannot_reach`, and a manual run | Passed |
| `foreign_plans_block_final_plan` | Another run's `final-plan.v1` | + `test_final_plan_of_another_run_does_not_block_the_open_step` | **[Fixed](bugs/foreign-plans-block-final-plan.md)** |
| `release_step_blocks_early_stop` | An agents' amendment | Manual: a private job is amended to release step 5,000, and stops early at 800 | Finished with the reference's digest |

## Not run

- The backpressure of a standby's requests for records and payloads. Only reading shows that `answer_requests` waits for send capacity. No memory use was measured.
- On real processes: a full send queue to a standby, a foreign `final-plan.v1` that the job allows, and the cases whose only evidence is a test in `tests/simulation`.
- A second copy of a standby at both servers at once. A later run [lost confirmed steps](bugs/second-standby-copy-not-refused.md) that way, which is fixed.
- Two diverged chains of equal length, and a chain above 800,000 steps.
