# Validation gave each bank its logits, and the whole histograms

**Status.** Fixed for jobs that hide their logits. The others need every bank's consent.

**Found by.** The inference measurements in [private-validation.md](../private-validation.md). It is the
validation half of [logits-without-consent.md](logits-without-consent.md).

**Symptom.** With `model.silo = []`, a bank's validation logits of two consecutive steps gave the update between them, and so
other banks' fraud rows (membership AUC up to 0.99). The summed histograms, whose bins are 1/128 wide, list nearly every
fraud row's logit. With the released model, they showed whether a row was among the validation rows (AUC 0.91 to 0.97).

**Cause.** The bank that owned a row computed its loss and its bin, and every bank computed the metrics from the summed bins.

**Fix.** Each row task divides the logit by its row's scale, evaluates the loss as a hinge plus a polynomial per segment, and
adds a one-hot bin to the sum, all on shares (`nn/metrics/shared_metrics.py`). One parameter task computes the three ranking metrics
from the summed bins and releases them with bins 64 times as wide (`nn/metrics/reduced_summary.py`). In the measurements above, such
bins gave an AUC of 0.57 to 0.66, so they still say something about the validation rows. A bank's own metrics are only its row count:
any sum over its own logits would be a further view of the weights.

What needed a second attempt:

- The first division was approximate, with an error of a few 2**-30. A perfect ranking would then not have an average
  precision of exactly 1, and the error would count as an improvement. The quotient is now corrected to the exact floor.
- A false-positive limit with 30 fraction bits would differ from the float64 comparison above 10 million rows. The limit is now the
  nearest fraction with a 31-bit denominator, which is exact.
- Class weights with 30 fraction bits gave a row at logit 1,000 an error of 1.5e-4 times a `pos_weight` of 0.003. They now have 60.
- A task without a reply would let a bank send all its rows at once, and undo [validation-memory.md](validation-memory.md). Each
  chunk ends with a message of no words.
- The float64 sum for ROC AUC can rank two equal values. In 5 of 300 seeds of a job with 40 validation rows and `patience` 1, an
  earlier release therefore trained on where the shares stopped, and `verify` failed on the stored run. A replay that took such validations
  from logits fixed that. It was removed when jobs with `validation.interval` [stopped hiding their logits](validation-reveals-weights.md),
  because early stopping then never reads a metric from shares.

**Cost.** For server layers 128-1 and `bce`: 9.6 KB of material per row instead of 5.0 KB, and 110 rounds per chunk instead
of 8. A local run with 150,000 validation rows and one worker per server took 18.6 s instead of 6.5 s (one run each, on a
shared machine), and its `verify` 3.9 s instead of 2.3 s. A worker's peak memory did not rise. The report's curve is coarser.
`loss` differs by up to 1e-6 times the class weight, and `average_precision` by 1e-9.

**Test.** `tests/cluster/privacy/test_private_validation_view.py`, `tests/cluster/validation/test_private_validation.py` and
`tests/unit/nn/test_shared_metrics.py`.
