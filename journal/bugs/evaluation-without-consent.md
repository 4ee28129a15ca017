# Evaluations needed no consent

An evaluation gives exact sums for a fixed model. Two of them, on rows that overlap, gave the loss and the labels of the other rows, under
default settings. A submitter could choose those rows with `validation_fraction` alone, and another seed avoided the agents' rule on
repeated seeds. A release of any private warm start at step 0 was an evaluation too.

| Option | Assessment |
|---|---|
| A minimum of rows | Two large sets can differ by one row, and a bank can add rows of its own |
| Require `--allow-gradient-sharing` | A bank's policy would then accept every job that is not private |
| **Chosen:** require `--allow-intermediate-validation`, which already accepts metrics that can be subtracted | Each silo checks it at its start, and before a validation of a warm start at step 0. Agents count all evaluations as one seed, so each after the first waits for `approve` |

## A warm start with a negligible `lr`

Such a run is an evaluation without the option. The first guess was that the rate is the fault. By reading, it is not: a validation's label counts do not depend
on the model, so any two runs with close fractions give the labels of the rows between them, at any rate and seed. A negligible rate only adds their loss.
The split hash is public, so a submitter can put two fractions around one chosen card, and the held-out counts then also show its bank.

| Option | Assessment |
|---|---|
| A minimum `lr` | `max_grad_norm`, `eps` or a schedule stop training too, and the labels still leak |
| Every warm start needs the option | Monthly retraining would make banks accept intermediate validations of every job, and cold starts still leak |
| Round the fraction in silence | A fraction of 0.0001 would become 0 or ten times larger |
| **Chosen:** without the option, a private job's fraction has three decimal places | Two runs then differ by a thousandth of the keys, about 100 rows at the minimum. No digest changes |

What remains is what the banks control: their own files, a `split_key` with few values, and a warm-start file that they install.

Tests: `test_evaluation_needs_consent_and_gradient_sharing_only_for_a_histogram`, `test_release_at_step_0_evaluates_no_warm_start_without_consent`,
`test_continued_run_and_evaluations_without_gradient_sharing`.
