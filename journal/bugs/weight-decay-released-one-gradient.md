# Weight decay made a private model one batch's gradient

**Status.** Fixed.

**Found by.** The independent `secrecy` test of 0c1e8b0.

**Symptom.** With `lr * weight_decay = 1`, a job of 1,003 steps needed no consent, and its weights had a cosine of 0.998 with another bank's fraud row.

**Cause.** The minimums counted steps, although such a model reflects only about the last `1 / (lr * weight_decay)`.

**Fix.** [The bound](../release-bound.md) counts effective steps, and the rows that those draw.

**Cost.** `adam` with a `weight_decay` needs consent, because only `eps` bounds its effect.

**Test.** `tests/unit/training/test_release_bound.py::test_weight_decay_that_erases_most_steps_needs_consent`
