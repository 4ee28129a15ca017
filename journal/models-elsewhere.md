# Further cases of the finds on models, metrics and verdicts

**Problem.** Each of the 42 finds of 0c1e8b0 in this area names other cases that may have its cause. [The rerun](rerun-of-the-finds.md) covered only the finds' own scripts.

**Method.** Each case below has an existing test, a new one (+), or one manual run with real processes. The named tests ran on the commit that adds this file.
A new test that passed at once was not run on 0c1e8b0.

**Result.** Three cases failed and are fixed. One still fails, and one in part. They have tests that are expected to fail. The last section lists what was not run.

| Find | Case | Test or command | Result |
|---|---|---|---|
| `no_grad_weights_decay` | `.detach()`, a parameter of evaluation mode, SGD and AdamW | + `test_no_optimizer_decays_a_detached_or_evaluation_only_parameter` | Passed |
| | An oracle that fills missing gradients with zeros | Those tests compare with the initial weights | Does not apply |
| `trial_reference_writes_zero_weights` | `predict` and ONNX export of such a file | + `test_zero_server_weights_of_a_trial_job_are_refused` | Passed |
| | Export to safetensors, and a warm start | The same | **[Fixed](bugs/trial-reference-zero-weights.md)** |
| `first_release_model_changes_scores` | A warm start and an evaluation, with hashed and listed columns | Manual: `local` and `predict` of 2c5c32f, then `reference` | Equal scores, and a loss within 1e-7 |
| | `="007"` in a listed column | + `test_formula_text_stays_unlisted_for_a_model_of_the_first_release` | Passed |
| `frozen_run_activates_untrained_column` | One-hot and unstandardized columns | + `test_column_without_values_stays_null_before_a_frozen_linear_layer` | Passed |
| | A warm start that is released at step 0 | + `test_column_without_values_stays_null_in_a_release_of_step_0` | **[Fixed](bugs/frozen-run-activates-untrained-column.md)** |
| `added_value_changes_scores` | `"A"` beside `"a"` | `test_added_spelling_starts_as_the_category_that_it_had` | Passed |
| | `t`, `Y` and `yes` beside `[0, 1, 2]` | `test_added_value_that_unlists_boolean_words_needs_a_type` | Passed: such a warm start is refused. In a new run they stay unlisted |
| `module_nan_scored_as_valid` | Infinite outputs, and a bank's metrics | + `test_row_with_a_non_finite_module_output_gets_no_score_and_no_metric` | Passed |
| `added_validation_replaces_model` | A second private model after a rewind | `test_rewound_release_repeats_its_choice_of_the_best_weights` | Passed |
| | A release after a failed range check, and its clearing | + `test_validation_that_is_added_after_a_cleared_check_keeps_the_model` | Passed |
| `report_shows_unreleased_metrics` | `audit`, the conclusion and the ONNX metadata | `test_outputs_name_the_best_step_and_show_its_metrics` | Passed |
| | The line with the exact `own` metrics | `test_early_end_rewind_replaced_file_and_kill_at_the_end`; docs/metric-bounds.md names `best_step` | Passed |
| `incumbent_scores_from_replaced_file` | Validation files, `reference` and a shorter training file | `test_no_data_file_is_read_after_the_start` | Passed |
| | `model_on_incumbent_rows` | `test_early_end_rewind_replaced_file_and_kill_at_the_end` | Passed |
| `changed_incumbent_column_keeps_old_metrics` | Corrected cells | `test_repeated_run_rebuilds_metrics_that_are_missing_damaged_or_of_other_inputs` | Passed |
| | A key that is added later | + `test_metrics_follow_a_resumption_and_an_added_incumbent_column` | Passed |
| `evaluation_scores_trained_rows` | Added or removed rows | `test_evaluation_refuses_a_partial_overlap_with_the_trained_rows` | **[Open](bugs/evaluation-of-overlapping-rows.md)**, as before |
| `audit_verifies_rewound_model` | Rewind counts in the servers' records | `test_later_evidence_does_not_vouch_for_a_discarded_model` | Passed |
| `failed_result_is_outdated` | The launcher deletes a `failed` | + `test_stopped_bank_with_a_stored_failure_keeps_it_and_does_not_exit_with_0` | Passed |
| | An agent deletes it | `test_failure_stands_until_a_replay_passes`, of the store that both use. Manual: a refused `submit --verify` after a `failed` | The `failed` stayed |
| | An agent starts its silo after a stored `failed` | + `test_stored_failure_stands_until_an_agents_replay_passes` | Passed |
| `refused_verification_erases_passed` | A `submit --verify` that fails, and one that is cancelled | Manual, with four agents | Each `passed` stayed |
| `stopped_verification_exits_zero` | Ctrl-C | `test_stopped_bank_does_not_exit_with_0` | Passed |
| | A bank with a stored `failed` | + `test_stopped_bank_with_a_stored_failure_keeps_it_and_does_not_exit_with_0` | Passed |
| `restart_skips_bank_metrics` | A full disk | + `test_finished_silo_waits_for_disk_space_for_its_metrics` | Passed |
| | A deleted or damaged file | `test_repeated_run_rebuilds_metrics_that_are_missing_damaged_or_of_other_inputs` | Passed |
| | An early end and a resumption | + `test_metrics_follow_a_resumption_and_an_added_incumbent_column` | Passed |
| `large_csv_loses_bank_metrics` | One multi-line cell; integer scores in a semicolon file | + `test_csv_file_with_integer_scores_is_not_parsed_after_the_start` | Passed |
| | Both, in 3 million rows (257 MB) | Manual: `local` | The bank had both metrics, on all 29,849 held-out rows |
| `refused_start_erases_profile_warnings` | A `silo` command without `local` | + `test_refused_start_with_other_data_keeps_the_profile` | Passed |
| `float64_reference_keeps_other_bank_metrics` | `--replay` | + `test_replayed_model_does_not_keep_the_metrics_of_the_earlier_one` | Passed |
| | No validation rows | + `test_model_without_validation_rows_removes_the_metrics_of_the_earlier_one` | Passed |
| `changed_module_fails_verification` | `submit --verify` | Manual, with four agents and an edited factory | Refused with the remedy, and no bank signed `failed` |
| `converted_file_fails_verification` | The central `verify` | + `test_central_replay_accepts_the_types_of_a_converted_file` | Passed |
| | Durations and seconds | `test_other_refused_cells_give_no_pass_and_no_false_failure` | Passed |
| `damaged_result_fails_verification` | An unparsable `result.json` | `test_bank_with_a_damaged_result_file_signs_nothing` | Passed |
| | A missing one | + `test_bank_without_its_result_file_signs_nothing` | Passed |
| | `runs` | `test_result_that_differs_from_the_release_file_is_not_shown` | Passed |
| `power_loss_empties_status_and_fails_audit` | `evidence` and `rewind` | + `test_evidence_and_rewind_find_the_files_of_a_directory_without_a_status` | Passed |
| | `dropped_attempt_count` | + `test_dropped_attempt_count_survives_an_empty_status` | **[Fixed](bugs/power-loss-resets-dropped-attempt-count.md)** |
| | `standby.v1` | `test_each_change_of_the_standby_marker_is_durable` | Passed |
| `standby_backup_fails_audit` | A bank's replica from the other's backup | + `test_replica_from_a_backup_shares_only_the_start_of_its_seeds` | Passed |
| `unused_rewind_fails_audit` | Standbys return with the lost steps after the approval | Manual, twice, with the runbook's commands | `verify` and `audit` passed |
| `equal_hosts_fail_audit` | Two replicas of one bank | + `test_head_of_a_replica_with_an_equal_host_and_path_is_checked` | Passed |
| `audit_fails_after_takeover_at_setup` | A coordinator that was lost in a backfill | `test_coordinator_that_was_replaced_during_a_backfill_passes` | Passed |
| `next_consortium_changes_report` | `audit` with a state directory | `test_consortium_file_of_the_next_run_is_not_the_default` | Passed |
| | A key that only the later file lists | + `test_key_that_only_the_next_runs_consortium_file_lists_authenticates_nothing` | Passed |
| `audit_counts_standby_as_other_server` | `chain_count` | `test_restored_directory_is_no_second_server_and_shares_only_the_start_of_its_seeds` | Passed |
| | `report` | `test_report_needs_the_whole_log_of_each_server` | Passed |
| `equal_rows_split_ties` | The slices of `predict`, and the float64 reference's chunks | `test_logits_do_not_depend_on_the_index_or_the_row_count`, of the function that both call | Passed, up to 1,000 rows |
| `continued_schedule_differs` | `linear` | + `test_decaying_schedule_continues_if_the_first_run_was_the_longer_job` | As documented: the digests differ unless the first run was the longer job |
| `added_value_refuses_continuation` | Removing `max_grad_norm`, and `eps = 1e-6` | + `test_continued_run_may_change_its_need_for_the_wide_arithmetic` | **[Fixed](bugs/wide-state-refuses-continuation.md)**, except for a lower `eps` |
| `altered_validation_entry_is_kept` | `report` | `test_damaged_validation_is_not_reported_as_absent` | Passed |
| | `bank-metrics.json` | `test_repeated_run_rebuilds_metrics_that_are_missing_damaged_or_of_other_inputs` | Passed |
| | The `party` in `status.json` | + `test_flipped_bit_in_the_party_of_a_status_does_not_refuse_its_owner` | Passed. That file still has no checksum |
| `incumbent_label_crashes_at_end` | A model file that is moved away | + `test_bank_whose_model_file_was_moved_away_acknowledges_the_end` | Passed |
| | A damaged row cache | Manual, here and below: a finished silo without its metrics starts again | It rebuilt the cache, and wrote the same metrics |
| | A deleted row cache on a full disk | Manual | Status 75 with the remedy. It does not wait for space to prepare rows |
| | A directory in place of `bank-metrics.json` or `validation.jsonl` | Manual | Status 2 with the path and the remedy |
| | A truncated model file, or another step's | Manual | It scored nothing, and waited for the servers |
| `passed_bank_leaves_repeated_verification` | Only the helper is up | `test_download_continues_from_either_server_and_counts_as_a_connection` | Passed |
| | It starts before both servers | + `test_passed_bank_that_exits_before_both_servers_start_can_join_them` | It exits with 0 after `--linger`, because servers that have finished look the same. The orchestrator's status names it, and its next start completes the verification |
| `killed_child_ends_verification` | `verify --distributed`, and agents | Manual: SIGKILL of a row pool's process | The bank restarted, and the verification passed |
| `expired_local_run_hangs_verification` | A resumed `local` | `test_expired_certificate_is_refused_until_the_run_renews_it` | Passed |
| `sparse_verification_has_no_snapshot` | A lost connection in the chain's download | `test_download_continues_from_either_server_and_counts_as_a_connection` | Passed |

Four finds name no further case: `report_affirms_partial_logs`, `continued_adopt_ignores_eps`, `departed_bank_resets_momentum` and `evaluation_report_draws_base_rate_curve`.

## Not run

- A PyTorch upgrade that changes a fingerprint. Only one version was installed. The same comparison refuses an edited factory.
