# A continued run without `max_grad_norm` clamped its momentum

**Found by.** The review of the [documented limits](documented-limits.md).

**Symptom.** From `pos_weight` 1,000 to 1, with inputs up to 500, 98% of a weight's momentum was lost without a message.

**Cause.** The conversion clamps the state to the new job's gradient bound, and only a clipped job was [refused](converted-optimizer-state.md) a lower one.

**Fix.** A new run is refused if its bound is over 0.1% below the earlier job's largest gradient. The message names the `precision.gradient_scale` that keeps the bound.
The tolerance admits most changes of `weight_decay`, which moved a bound of 64,227 by 1.6. A run that has begun still resumes.
A range check on shares would refuse only states that really exceed the bound, but it adds a check to the protocol, and its failure is final.

**Cost.** Like Adam, SGD with momentum and ADOPT now need `precision.gradient_scale` after a new `freeze_silo` (8 in the tests' job) or a much lower class weight.
If that scale is too coarse for the new loss, as 1,024 is for `pos_weight = 1`, the job must keep its loss or use a warm start.

**Test.** `test_large_momentum_is_kept_or_refused_under_a_lower_class_weight`.
