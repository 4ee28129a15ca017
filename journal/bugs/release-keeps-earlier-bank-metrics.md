# A release without a validation kept an earlier model's bank-metrics.json

**Found by.** The independent `operator` test.

**Symptom.** After a bank had left, the new model stood beside the metrics of step 5.

**Cause.** Nothing removed the file when the model was replaced.

**Fix.** `remove_result` does, at the banks and in a local run's directory, as [for `reference`](float64-reference-keeps-other-bank-metrics.md).

**Cost.** None.

**Test.** `test_new_model_removes_the_metrics_of_the_earlier_one`.
