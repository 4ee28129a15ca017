# With `release_best`, `report` showed the last step's metrics

**Found by.** The independent `user` test.

**Symptom.** The weights were of step 20, with loss 0.41. The page named only step 300, with loss 0.62.

**Cause.** Every reader took the release's step for that of the weights.

**Fix.** The table and the curve are those of the weights' step, and a note says if no entry describes them. `report` and `audit` name both steps, and
the ONNX metadata has `best_step`.

**Cost.** The ONNX export of such a model has other bytes than that of 0.3.0, so `audit --model` needs new evidence for it.

**Test.** `tests/cluster/validation/test_reported_metrics.py`.
