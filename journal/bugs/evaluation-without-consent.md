# Evaluations needed no consent

An evaluation gives exact sums for a fixed model. Two of them, on rows that overlap, gave the loss and the labels of the other rows, under
default settings. A submitter could choose those rows with `validation_fraction` alone, and another seed avoided the agents' rule on
repeated seeds. A release of any private warm start at step 0 was an evaluation too.

| Option | Assessment |
|---|---|
| A minimum of rows | Two large sets can differ by one row, and a bank can add rows of its own |
| Require `--allow-gradient-sharing` | A bank's policy would then accept every job that is not private |
| **Chosen:** require `--allow-intermediate-validation`, which already accepts metrics that can be subtracted | Each silo checks it at its start, and before a validation of a warm start at step 0. Agents count all evaluations as one seed, so each after the first waits for `approve` |

Two private runs from one warm start with a negligible `lr` also release nearly equal models. Only the approval of the jobs and `max_private_runs` limit that.

Tests: `test_evaluation_needs_consent_and_gradient_sharing_only_for_a_histogram`, `test_release_at_step_0_evaluates_no_warm_start_without_consent`,
`test_continued_run_and_evaluations_without_gradient_sharing`.
