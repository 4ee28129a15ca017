# ONNX rounds a `log1p` feature differently at a rounding boundary

**Status.** Fixed.

**Found by.** A lead of the independent export tests: one score was 6e-8 off without a module.

**Symptom.** Of 10,000 values whose `log1p` is halfway between two multiples of 2^-16, 2,308 scored more than 1e-9 off `predict`, by up to
2.7e-6. None of 2 million lognormal values did.

**Cause.** The graph's `Log(1 + x)` differs from `exact_math.log1p` in the last bits, so the feature can round to the adjacent multiple.

**Fix.** The graph repeats the operations of `exact_math.log1p`. ONNX has no `frexp`, so `Log` estimates the exponent, and an
exact comparison corrects it.

**Test.** `tests/unit/nn/test_onnx_rounding.py::test_log1p_at_a_rounding_boundary_is_within_the_tolerance` and
`tests/unit/inference/test_onnx_categories.py::test_log1p_has_the_bits_of_predict`.
