# Rows with huge inputs can put the true metric outside its bounds

**Status.** Open, after three failed attempts. No useful fix is possible from what a validation reveals. A change of the protocol could fix it.

**Found by.** A reading of the manual of 0c1e8b0, which stated it as a limit.

**Symptom.** With an input of 4,000 whose weights are 0, the metrics of `predict`'s scores lie outside the consortium's bounds. Only the rows' bank is warned.

**Cause.** The servers round a row relative to its norm, and the margin ignores that norm. The actual error also depends on the server weights,
which no party holds during a validation. So the norm is all that a bank can report then.

**Failed attempt.** Each bank counts its rows whose cut norm exceeds a threshold, and the bounds let those rows take any rank. A prototype in plaintext
computed these bounds of average precision. Each job had 100,000 synthetic rows with 812 positive ones, four columns and 1,500 Adam steps, and scored its
training rows. A heavy-tailed column was lognormal with sigma 2, capped at 4,000 and independent of the label.

| Job | Largest norm | Exact | Today's bounds | Threshold 32 | Threshold 128 |
|---|---|---|---|---|---|
| Private, normal columns | 6 | 0.294 | 0.291 to 0.299 | The same | The same |
| Private, one heavy tail | 89 | 0.297 | 0.294 to 0.302 | 0.260 to 0.302 | The same |
| The same, unstandardized | 4,000 | 0.254 | 0.251 to 0.258 | 0.039 to 0.317 | 0.094 to 0.275 |
| Cut of 512, normal columns | 30 | 0.271 | 0.268 to 0.275 | The same | The same |
| Cut of 512, one heavy tail | 522 | 0.255 | 0.253 to 0.258 | 0.134 to 0.263 | 0.208 to 0.258 |

No row of these jobs was outside its margin, so today's bounds held in all five. The threshold widened them up to 37 times, and early stopping decides
nothing from wide bounds. It also guarantees nothing, because a smaller norm with large weights can exceed the margin, and it shows every bank the
number of extreme fraud rows. It was not adopted.

**Second failed attempt.** Each row gets its own margin: today's, times its norm over 32 if that is larger. The bounds then need two more histograms, with every row moved against and toward its label.
A prototype computed the bounds of average precision without bins, for 100,000 unstandardized rows with 702 positive ones and 1,500 Adam steps. The last column is for an equal model:
the last hidden layer divided by 14 to 55, and the output layer multiplied by that, within the weight limit.

| Hidden layers of 16 | One input | Exact | Today's margin | Margin by norm | Rows outside it | Outside it after rescaling |
|---|---|---|---|---|---|---|
| 1 | Normal | 0.261 | 0.259 to 0.262 | The same | 0 | 0 |
| 1 | Heavy tail | 0.246 | 0.245 to 0.248 | 0.244 to 0.248 | 0 | 10,451 |
| 1 | Always 2,026 | 0.262 | 0.261 to 0.264 | 0.177 to 0.359 | 0 | 100,000 |
| 1 | 4,000, with weights of 0 | 0.262 | 0.258 to 0.261 | 0.092 to 0.487 | 0 | 0 |
| 2 | Heavy tail | 0.252 | 0.247 to 0.257 | The same | 0 | 5,600 |
| 2 | Always 2,026 | 0.261 | 0.255 to 0.263 | 0.071 to 0.543 | 0 | 38,297 |
| 2 | 4,000, with weights of 0 | 0.260 | 0.236 to 0.277 | 0.033 to 0.678 | 373 | 91,578 |

This encloses the fourth row, which today's margin misses, and hardly widens a heavy tail's bounds. But the rescaled model has the same rows and scores, and exceeds that margin, so it is no guarantee either.
It also raises the cost of every private validation's metrics from 565 to 1,363 dealt words per row, and from 778 to 2,160 between the servers, and changes the summary's format. It was not adopted.

**Why no rule on rows and logits can work.** Before the release, the banks have only their rows and the fixed-point logits, and in a private job less. Bounds that always hold must
therefore hold for every model that gives those logits. Take 600 rows with inputs of at most 8 and a norm below 14, and 16 hidden units. One unit spreads the logits over 0.03, independently of the label.
The other 15 read the label's columns with weights of 0.49 * 2^-15, which the servers round to 0, and have output weights of 8 in one model and -8 in the other. Both are within the weight limit.
Their fixed-point logits are equal bit for bit, and their true ROC AUCs are 1 and 0. So the only valid bounds are 0 and 1, where today's are 0.19 and 0.81.

No row is huge, so counting huge rows as unknown changes nothing there. A valid margin has to assume the worst weights within the limit.

**Third failed attempt.** A prototype gave each row the margin of the [worst-case formula](../../docs/metric-bounds.md#the-distance-to-predicts-logits), once with `weight_limit` as every server layer's norm, and once with the
true norms. Each job had 20,000 ordinary rows with 4,816 positive ones, and 200 Adam steps. The table has the bounds of average precision without bins, and the median margin.

| Job | Exact | Today's bounds | From the weight limit | From the true norms |
|---|---|---|---|---|
| Private, 16 hidden units | 0.711 | 0.708 to 0.714 | 0.407 to 0.889 (0.57) | 0.709 to 0.713 (0.005) |
| Cut of 16, two hidden layers of 8 | 0.710 | 0.706 to 0.716 | 0.131 to 1.000 (55) | 0.706 to 0.714 (0.01) |
| Cut of 512, 128 hidden units | 0.724 | 0.722 to 0.727 | 0.131 to 1.000 (41) | 0.693 to 0.754 (0.087) |

Public values give useless bounds for every job. The true norms give valid ones, 12 times as wide as today's for the last job. But those norms are secret, so the servers would have to bound them and move
each row on shares, at no less than the second attempt's cost. The formula also covers no LayerNorm or PyTorch module.

**What a fix needs.** Either that, or a further sum. After the release, each bank knows its exact `outside_margin_count`. A masked sum of these counts would let every bank withdraw the
bounds. That is a new kind of record after the export, which every bank must attend, and which was not built. A plain flag would show the servers which bank has such rows.

**Test.** `test_bounds_enclose_the_metrics_of_rows_with_a_huge_input`, which is expected to fail, and
`test_models_with_equal_validation_logits_can_rank_ordinary_rows_in_opposite_orders`.
