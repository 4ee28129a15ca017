# Modules that 0.2.0 trained and exported are refused

**Status.** Fixed.

**Found by.** The independent test of captured modules.

**Symptom.** Stored models with TorchScript, float32 casts, `assert` or `if x.isnan().any()` did not export to ONNX. No model
with `nn.EmbeddingBag`, `.item()` or `rrelu` did. New runs refused `torch.distributions`, `cat([x, y]).chunk(2)`, and a
`no_grad` block beside a second use of the output, which the export omits from that node's users.

**Cause.** `torch.export` cannot follow a branch on values, or prove every assumption about the row count. The exporter
computes some operators in float32.

**Fix.** A stored model's export disables TorchScript, and replays each conversion to a Python value that is equal on null,
small and large inputs. It keeps float32 under 0.2.0's check of the scores, and warns if the logits differ. The capture
evaluates the assumptions for each row count up to 65,536. The three operators have decompositions.

**Cost.** A stored float32 model's tolerance holds only on the sample, as in 0.2.0.

**Test.** `tests/unit/nn/test_onnx_operators.py::test_stored_model_that_its_release_exported_is_exported`
