# `predict` and ONNX dropped a trained column

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With one server layer, weight decay and `standardize = false`, 3 of 100 seeds lost a fully populated
column. Scores were off by up to 0.34.

**Cause.** A column counted as untrained if its weights were within 2^-16 of their initial values. A single trained
weight can end there by chance.

**Fix.** New runs [record their untrained columns](untrained-columns-move-scores.md), and nothing is inferred from their
weights. Earlier runs have no record, and their models must keep their scores, so the inference stays for them. It now
requires fewer than 4 weights to be within 1e-9.

**Cost.** An earlier model no longer ignores an untrained column with fewer than 4 server weights whose decay totals
between 1e-9 and 2^-16. Such a column cannot be told from a trained one.

**Test.** `tests/unit/inference/test_untrained_columns.py::test_trained_weight_near_its_initial_value_is_applied`.
