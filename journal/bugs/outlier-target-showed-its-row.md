# A private `mse` model showed the rows with outlier targets

**Status.** Fixed.

**Found by.** A measurement of a lead from the review of the [release bound](../release-bound.md).

**Symptom.** One of 100,000 rows with 64 columns had a target of 250 standard deviations, and the job needed no consent. In the model of `reference`, a unit's change had a
cosine of 0.89 with that row, and at most 0.56 with 1,500 other rows. Ten outliers of 76 deviations had a membership AUC of up to 1.0 in float64, and the ten largest of log-normal targets 0.96.

**Cause.** The gradient of `bce` and `focal` is bounded, but that of `mse` grows with the error. The class minimum counted every row as one.

**Fix.** A row's distance from `target_mean` multiplies its weight, and rows already count by their ratio `r` to the largest weight in their class.

**Failed attempt.** Counting `r` itself was too lenient, because light rows hide a heavy one by their variance. A ratio below 1/4 now counts as `4 * r**2`, for row weights too.
Each rule got 36 jobs from `release_search.py`'s generator, with `mse` on the benchmark's 64 columns. Each job was trained five times with ten outliers of the largest power of two that the rule accepts.

| A row counts as | Accepted outliers, in deviations | Median AUC | Largest AUC | Jobs above 0.7 |
|---|---|---|---|---|
| `r` | 8 to 512 | 0.59 | 0.87 | 5 |
| **The smaller of `r` and `4 * r**2`** | 8 to 32 | 0.55 | 0.61 | 0 |

The AUC is that of the best of four tests, with a standard error of about 0.04. No outlier had a cosine above 0.9.

**Cost.** Heavy-tailed targets, and a few rows with far larger row weights, need consent or more rows. The setup's bits now depend on the largest distance.
The distance only stands for the error: if the model fits all rows but a few, [those stand out](row-alone-in-its-category.md) with any target.

**Test.** `tests/unit/training/test_release_bound.py::test_outlier_target_does_not_meet_the_class_minimum` and `test_much_lighter_rows_count_by_the_square_of_their_ratio`
