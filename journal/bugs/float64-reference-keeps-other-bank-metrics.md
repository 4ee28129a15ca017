# `reference` left another model's bank-metrics.json

**Found by.** The independent `user` test.

**Symptom.** With `--arithmetic float64`, `--replay` or no validation rows, the output directory kept the metrics of the model before.

**Cause.** `write_outputs` removed a stale result, but not this file.

**Fix.** `remove_result`, which precedes every replacement of a model, removes both.

**Cost.** None.

**Test.** `test_new_model_removes_the_metrics_of_the_earlier_one`.
