# With PyTorch 2.4, `predict` gave NaN for a fully masked attention row

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `predict` wrote NaN and exited with 0, while the ONNX file gave a number.

**Cause.** PyTorch 2.4 computes NaN for such a row. The export follows later versions.

**Fix.** The `torch` extra requires 2.5, on which an independent test found equal scores.

**Cost.** PyTorch 2.4 is no longer supported.

**Test.** The existing test of masked attention fails on 2.4.0 and passes on 2.5.0. CI runs only the newest version.
