# A unit of a deep layer showed exact rows without consent

**Status.** Fixed for `sgd` with three or more hidden layers. Open for settings that a submitter selects to get rows.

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

**Fix.** With `sgd`, a server ReLU after three or more linear layers needs consent. Of 40 seeds, 4 and 2 gave the layers 64, 64, 32 a unit with exactly one active row, on 64 and 16 columns.
None did for eight shapes with one or two layers.

**Cost.** Such a job needs an adaptive optimizer or consent. The recommended job has `adamw`.

**Failed attempts** for the rest, with `reference`:

| Rule | Result |
|---|---|
| A minimum width of later layers | The first job has no narrow layer |
| Treat a large `eps` like `sgd` | It covers the third job with `adamw` and `eps = 1`, which gave another bank's fraud row a cosine of 0.994. But `eps = 1e-6`, the default of `adopt`, gave 0.995 with `max_grad_norm = 0.001` and `lr = 1e-5` |
| Refuse every deep model, or every seed that may give a nearly inactive unit | That refuses the recommended job, or some of its seeds |

With the default `eps` and no clipping, `adamw` gave the third job at most 0.70, and its six highest cosines were those of fraud rows. Two hidden layers with a selected seed, a frozen PyTorch module
and the recommended job's deep units were not tested. A complete fix counts each unit's active rows on shares in every step, and was not built.

**Test.** `tests/unit/training/test_release_bound.py::test_relu_after_three_layers_needs_consent_with_sgd`. `test_later_unit_that_one_row_activates_needs_consent` in the same file is expected to fail.
