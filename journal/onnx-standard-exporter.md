# Exporting modules with PyTorch's standard ONNX exporter

## Problem

The export traced the user's module with the deprecated TorchScript exporter, which refused most adaptive pooling. Its tolerance of 1e-5 was
absolute, and checked only on the scores of a sample. A float32 softmax missed it near the decision boundary, and a score of 1.9e17 by rounding alone.

## Experiment

The guess was that `torch.onnx.export` of the captured graph would make about 730 lines of operator rewrites unnecessary. It was run on 20 modules in
float64, with PyTorch 2.13, onnxscript 0.7.2 and ONNX Runtime 1.32:

| Result without any rewrite | Modules |
|---|---|
| Runs, within 1e-11 | 4 |
| Runs, off by 6e-9 and 3e-8, because Python floats pass through float32 | 2 |
| The runtime has no float64 kernel: Conv, AveragePool, InstanceNormalization, GRU, Atan, Erf, LeakyRelu, Resize | 11 |
| The exporter fails: `cdist`, attention with three axes, adaptive max pooling | 3 |

So the guess was wrong. Most rewrites serve the runtime, not the exporter, and even GELU needs one.

## Decision

The standard exporter is used anyway, because it converts the graph that `predict` runs.

- The float64 rewrites stay. The tracer's overrides, the float32 fallbacks and the rewrite of Resize are gone, and short decompositions in PyTorch cover the exporter's gaps.
  Resizing, adaptive average pooling and `fold` are linear, so each becomes one matrix product. These files went from 994 to 922 lines.
- Two private hooks remain: one keeps Python floats in float64, and one reuses the operator registry.
- It adds onnxscript as a dependency, and an export takes 11 s instead of 7 s.
- 36 exported test modules also ran in ONNX Runtime 1.20.1, with 0, 1 and 9 rows.

## Tolerance

A larger sample cannot bound float32: large features amplify its last bit without limit. So no value is float32. A captured graph computes in float64, and the export
refuses an earlier model's float32 cast, and any operator without a float64 form. The sample now compares logits too: 0.2.0 exported a classifier with `topk` of saturated
`tanh` values, because its sampled scores were saturated.

The tolerance is 1e-5 plus 1e-9 of the value. The relative part replaces an estimate of float64 rounding from perturbed weights.
It cannot cover a value within rounding error of a jump in the module.
