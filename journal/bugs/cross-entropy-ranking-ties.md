# Cross-entropy metrics tied all large margins

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Recall was too low by up to 0.17 for a confident model.

**Cause.** Log odds came from a probability that rounds to 1 above a margin of 36.7.

**Fix.** They come from the logits.

**Cost.** None.

**Test.** `tests/unit/nn/test_metrics.py::test_large_margins_keep_their_rank`
