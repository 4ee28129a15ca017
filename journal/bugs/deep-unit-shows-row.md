# A unit of a deep layer showed exact rows without consent

**Status.** Fixed for narrow layers, and for several hidden layers with `sgd` or a low rate. Open with an adaptive optimizer, because no rule counts a unit's active rows.

**Found by.** The independent `secrecy` test of 0.4.0.

**Symptom.** Each job had 110,000 rows and 1,000 steps of 110 rows, and `describe_shortfall` accepted it. The figures are the highest cosines between a training row and what one bank computes from the model.

| Hidden layers | Optimizer | Seed | Run by | Result |
|---|---|---|---|---|
| 128, 128, 128, 1,024 on 16 columns | `sgd`, `lr = 0.0002`, `pos_weight = 10` | Not selected | `reference` | 1.0000 for 3 fraud rows, by inverting the last layer's changes |
| The same | `sgd` with its default `lr` | Not selected | `reference` | Over 0.99 for 8 rows, 2 of them fraud |
| 64, 64, 32, 1 on 64 columns | `sgd` with its default `lr`, `pos_weight = 100` | Selected with one bank's rows | Three silos without an option | 0.9999 or more for a fraud row of each other bank, in the first layer's change. Other data gave 0.97 and 0.94 |
| 64, 64, 32, 32, the control | The same | The same | The same | At most 0.64 |

**Cause.** As [after a warm start](inactive-unit-shows-row.md), a unit's change sums only the rows that activate it. A later layer's inputs are not centered, so a unit can start active
for one row. If a layer has only such units, the first layer's change is those rows too. The boundary search tests only the first layer's change, and has no narrow later layer.

**Fix.** With `sgd`, a server ReLU after two or more linear layers needs consent. Of 40 seeds, 4 and 2 gave the layers 64, 64, 32 a unit with exactly one active row, on 64 and 16 columns.
None did for eight shapes with one or two layers, so the first rule allowed two. That was wrong: of the first 1,590 seeds of the layers 128, 128 on 16 columns, 18 had a unit that at most one row of the selecting bank activates.
Three of those gave a row with a cosine of 1.0000 in `reference`. These were the selecting bank's own, which had over half of the rows. Another gave another bank's row 0.978.
The rule on the rate below now also starts at two layers, although it was measured only with four.

The expectation for the rest was that one condition, gradients far above `eps`, stops both attacks. It stops neither alone, so there are two further rules. All figures are from `reference`, on 110,000 rows with 8% fraud.

*A minimum width.* With several trained hidden layers, linear layer N needs `4 * N` units. The third job, with `pos_weight = 100` and a selected seed, leaked at ordinary settings too:

| Hidden layers | `adamw` with | Highest cosine | Signs of one row that a unit's change has, of 64 |
|---|---|---|---|
| 64, 64, 32, 1 | `lr = 1e-5`, and `eps` of 1e-2, 1e-3, 1e-4, 1e-5 and 1e-6 | 1.00, 0.99, 0.92, 0.77 and 0.68 | Not measured |
| The same | `lr = 0.001`, `eps = 1e-4` | 1.00 | Not measured |
| The same, two seeds | The default `lr` and `eps` | 0.82 and 0.73 | 60 and 62, against about 43 without a leak |
| 64, 1 | `lr = 0.001`, `eps = 0.1` | 0.996 | 64 |

That attack needs a layer whose units are all nearly inactive. On normal inputs and 1,500 seeds for each of six shapes at the minimum, from 4, 8 to 64, 64, 32, 16, the last layer was always active for at least 23% of the rows.
At most 37% of its units were nearly inactive. If they are independent, about one seed in 7 million has only such units. The layers 1, 8 reached 0.7% of the rows, so the rule includes the first layer.

*A minimum normalized rate.* An adaptive optimizer counts as `sgd` if the sum of its learning rates, times the smaller of 12 and one row's estimated gradient over `eps`, is below 0.5.
These are the highest cosines from inverting the first job's last layer, with `pos_weight = 1`. The default `adamw` gave 0.92, and on 16 columns other rows are about that similar anyway.

| Gradient over `eps` | `lr` near 1e-6 | 7e-6 | 3e-5 | 5e-5 to 7e-5 | 1e-4 | 1e-3 |
|---|---|---|---|---|---|---|
| 0.08 | 0.997 | | | | 0.958 | 0.912 |
| 0.8 | 0.998 | | | | 0.962 | **0.917** |
| 8 to 16 | 0.973 | | 0.953 | **0.941** | **0.928** | **0.933** |
| 80 | | 0.977 | 0.946 | **0.928** | **0.909** | |
| 800 | 0.915 | | | **0.889** | **0.913** | **0.921** |

The bold jobs need no consent. Each cell is the higher of `adamw` and `adopt` where both were run. Without the limit of 12, the job with 0.977 needed no consent.
The boundary cannot be much stricter: `adopt`'s defaults with the recommended layers and 1,000 steps of 4,096 rows have a normalized rate of 2.

**Cost.** Such a job needs other settings or consent. That includes the default optimizer with two hidden layers, or with one after a frozen layer, 64, 32, 16, 8 as hidden layers, and a deep `adopt` job of few steps with large batches and wide layers, a focal loss or clipped class weights.
The recommended job has a normalized rate of 240.

**Failed attempts** with a single rule, in `reference`:

| Rule | Result |
|---|---|
| A minimum width of later layers | The first job has no narrow layer |
| Treat a large `eps` like `sgd` | It covers the third job with `adamw` and `eps = 1`, which gave another bank's fraud row a cosine of 0.994. But `eps = 1e-6`, the default of `adopt`, gave 0.995 with `max_grad_norm = 0.001` and `lr = 1e-5` |
| Refuse every deep model, or every seed that may give a nearly inactive unit | That refuses the recommended job, or some of its seeds |

**Not covered.** With any optimizer, a job without consent can have a unit that one row activates, and a better inversion may find that row, or its signs. The rate ignores row weights and a frozen PyTorch module's layers, and a selected seed can
make one unit's gradient far smaller than the estimate. The inversion was measured on one table, seed and shape, and the recommended job's deep units were not tested. A complete fix counts each unit's active rows on shares in every step, and was not built.

**Test.** In `tests/unit/training/test_release_bound.py`: `test_relu_after_two_layers_needs_consent_with_sgd`, `test_second_layers_unit_that_one_row_activates_needs_consent_with_sgd`, `test_narrow_hidden_layer_needs_consent` and
`test_adaptive_optimizer_at_a_low_normalized_rate_counts_as_sgd`. `test_later_unit_that_one_row_activates_needs_consent`, with the default `adamw`, is expected to fail.
