# Rounding separates validation rows that `predict` ties

**Status.** The tolerance is replaced by [bounds and exact final metrics per bank](../metric-bounds.md). The text below describes release 0.2.0.

**Found by.** A lead of an independent test, which another reproduced.

**Symptom.** With a narrow ReLU as the first server layer, a trained model's average precision was 0.441, against 0.376
from `predict`'s scores. With that ReLU in the silo, the error was 1e-9.

**Cause.** Rows without an active unit have one exact logit. Each row is scaled by its norm before the ReLU, so that
logit's rounding depends on inputs that the model ignores, and the sub-bins resolve the difference.

**Fix.** None. A bank cannot see which units were active. A prototype limited the sub-bins per bin. With 32, the error
was still 0.039, and 3 tests of the tolerance failed. With 4, it was 3e-5, but over 10 failed, and the job with the ReLU
in the silo missed its tolerance. Moving a leading ReLU into the silo would change the digests, and leave the ties of
later ReLUs.

**Cost.** None.

**Test.** `test_fixed_point_logits_keep_the_metrics_within_the_bounds`.
