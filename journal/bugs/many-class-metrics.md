# Ranking metrics with many classes were far too low

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With 4,096 classes, a ROC AUC of 0.952 was reported as 0.518. With 100, average precision was off by 0.01.

**Cause.** The bins doubled in width with each doubling of the classes above 8.

**Fix.** New runs keep the full resolution up to 128 classes. With more, the three ranking metrics are absent, because
4,096 classes would need 512 MiB per bank and validation. Interpolating within coarse bins was rejected: it overstates
the recall of a model whose scores really tie.

**Cost.** A validation's sum grows from at most 1 MiB to 128 KiB per class. Jobs with more than 128 classes report only
loss and accuracy, so the finder's script, which expects the three metrics for 1,000 classes, fails on their absence. With
`--classes 128` its errors are at most 0.0011, against its tolerance of 0.01.

**Test.** `tests/unit/nn/test_metrics.py::test_multiclass_metrics_are_close_to_scikit_learn` and
`test_no_ranking_metric_is_reported_from_coarse_bins`
