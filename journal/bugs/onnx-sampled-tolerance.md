# An ONNX module can miss the tolerance on rows that the export does not check

**Status.** Fixed for new models by [another exporter and tolerance](../onnx-standard-exporter.md#tolerance). The rest describes 0.2.0.

**Status in 0.2.0.** Open.

**Found by.** A lead of an independent test.

**Symptom.** A classifier with a float32 softmax is more than 1e-5 off on rows with features in the thousands and a logit near 0.
`topk` or `argmax` of saturated values can select another element.

**Cause.** The float32 kernels of PyTorch and ONNX Runtime round differently, and large features multiply the difference. The scores of
nearly all checked rows with large features are saturated.

**Failed attempt.** Bounding the score error by the logit error [refused ordinary classifiers](onnx-refuses-ordinary-modules.md).

**Test.** `tests/unit/nn/test_onnx_operators.py::test_float32_classifier_with_large_features_near_the_decision_boundary`, expected to fail.
