# Early stopping ignored a constant metric, and had another best step than `release_best`

**Status.** Fixed from setup version 7. Stored runs keep their rule.

**Found by.** A reading of the journal and the manual of 0c1e8b0.

**Symptom.** A ranking metric that stayed within its [bounds](../metric-bounds.md) never ended a run. `release_best` could also release another step than the one from which `patience` was counted.

**Cause.** Early stopping compared bounds, and ignored a validation whose bounds allowed an improvement. `release_best` compared estimates.

**Fix.** Both compare estimates. A validation that misses an improvement by less than the distance between its bounds counts half.

**Measurements.** 16 jobs were trained in float64 on simulated card transactions and on the benchmark's columns, with four optimizers and two models. Each had 60 validations without sub-bins.
Three metrics, a `patience` of 2 or 5 and a `min_delta` of 0 or 0.001 give 192 cases. With the exact metrics, they stopped at validation 26.8 on average.

| Compared | An undecided validation counts | Mean last validation | Cases whose best metric was over 0.001 below that of the exact stop | Largest loss |
|---|---|---|---|---|
| Lower bounds, as in 0.3.0 | 0 | 38.1 | 0 | 0 |
| Lower bounds | 1/2 | 33.3 | 0 | 0.0005 |
| Lower bounds | 1 | 29.2 | 5 | 0.046 |
| Estimates | 1/4 | 33.3 | 0 | 0 |
| **Estimates** | **1/2** | 31.0 | 0 | 0 |
| Estimates | 1 | 26.9 | 2 | 0.024 |

**Failed attempt.** Letting `release_best` compare lower bounds also makes the two agree, but releases worse models. In 144 selections, it lost up to 0.076 of the exact metric, and estimates up to 0.002.

**Cost.** A new run with a ranking metric can stop at another step. A model whose logits all stay in one bin looks constant, and now stops after twice the `patience`.

**Test.** `tests/unit/nn/test_metric_bounds.py::test_constant_metric_with_wide_bounds_stops_the_run` and `test_release_best_selects_the_best_step_of_early_stopping`
