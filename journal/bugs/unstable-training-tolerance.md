# Unstable training ends far from float64

**Status.** A limit, stated in docs/numerics.md: only the benchmark job has a tolerance for a whole run. [whole-run-distance.md](../whole-run-distance.md#second-review) has the reasons.

**Found by.** The accuracy benchmarks; see [accuracy](../accuracy.md).

**Symptom.** With 0.02% fraud, `pos_weight` 1,000 and `lr` 0.05, the weights are 4.3e-2 from float64 after 100 steps. Adam's runs
scatter somewhat more than float32's after 1,000 steps.

**Cause.** A rounding changes the sign of a ReLU on a fraud row, which weighs as much as 1,000 other rows, and the runs then
separate. A finer arithmetic only makes the first such change come later. An earlier version of this entry said that the job
amplifies any rounding, which was too strong: float32 often gets through 100 steps without one.

A NumPy float64 copy of the step, with each rounding behind a switch, trained the test's job on three data seeds. The figures
are the distance from the unrounded run at step 100, and in brackets the first step in which a ReLU differs on a fraud row.

| Rounding | The test's seed | Seed 8 | Seed 9 | Step 10, the test's seed |
|---|---|---|---|---|
| All of the next seven | 5.5e-2 (21) | 1.8e-2 (21) | 9.3e-2 (9) | 3.9e-5 |
| Loss gradient times row norm, 2 fraction bits with dither | 5.5e-2 (21) | 1.8e-2 (21) | 9.3e-2 (9) | 3.8e-5 |
| Server weights, 16 bits | 2.5e-2 (23) | 2.3e-2 (30) | 4.5e-3 (33) | 8.0e-6 |
| Server inputs, 15 bits of the row's norm | 2.5e-2 (23) | 2.2e-2 (18) | 7.5e-4 (81) | 6.2e-6 |
| Silo activations, 16 bits | 2.5e-2 (23) | 3.3e-4 (94) | 4.2e-4 (91) | 2.7e-6 |
| Features, 16 bits | 4.8e-3 (71) | 3.2e-4 (71) | 1.3e-2 (46) | 9.0e-7 |
| Silo row gradients, 14 bits | 1.2e-4 (90) | 3.5e-4 (71) | 1.0e-3 (70) | 1.7e-6 |
| Silo weights, 20 bits | 5.1e-5 (none) | 3.1e-4 (94) | 8.7e-4 (93) | 1.5e-6 |
| All, with 5 more bits of loss gradient | 2.3e-2 (23) | 1.1e-2 (30) | 4.9e-3 (38) | 9.2e-6 |
| All but the loss gradient | 2.5e-2 (23) | 2.3e-2 (30) | 4.9e-3 (33) | 9.3e-6 |
| Only the forward pass, with 4 more bits | 2.5e-2 (23) | 3.1e-4 (94) | 4.3e-3 (65) | 1.5e-6 |
| All, with 8 more bits | 2.6e-5 (none) | 2.9e-4 (94) | 9.5e-4 (93) | 2.1e-7 |
| All, with 12 more bits | 2.2e-5 (none) | 8.8e-5 (71) | 2.2e-6 (none) | 1.2e-7 |
| Float32 | 3.0e-5 (none) | 8.8e-5 (71) | 8.7e-4 (93) | 1.5e-7 |

The loss gradient's rounding is the largest, and alone gives the whole distance. But four other roundings each miss the tolerance of
2e-4 alone on the test's seed, every one misses it on the other two, and so does float32 on seed 9.

**Ordinary jobs drift too.** We took this for a limit of extreme class weights, and an independent check refuted that. It trained 9-32-16-1
on 10,000 rows, for 1,000 steps of 128 rows. The figures are distances from `--arithmetic float64`; the validation losses were within 0.6%.

| Job | SGD, `lr` 0.05, momentum 0.9 | Adam's defaults |
|---|---|---|
| `bce` | 5.2e-2 | 5.8e-3 |
| With LayerNorm, dropout and an embedding | 5.2e-2 | 9.3e-3 |
| `focal` | 1.6e-3 | 9.6e-3 |
| 9 classes | 4.9e-2 | 4.6e-2 |
| `mse` | 7.2e-2 | 8.2e-3 |
| `bce` in PyTorch: float64 from weights rounded to 16 bits | 8.3e-2 | 4.3e-3 |
| `bce` in PyTorch: float32 | 7.0e-7 | 7.8e-7 |

**Fix.** None. [Headroom](../gradient-range.md) for SGD would give the loss gradient 5 bits. That lowers the error of step 10 by a
factor of 4 to 37, but still misses the tolerance by a factor of 24 or more, and it needs a new setup version. The tolerance held on all
three seeds only with 12 more bits in every value. A silo product already uses 62 bits and a logit 58.5, so that needs words of about 96 bits
in the kernels, the comparisons and the protocol.

**Cost.** None.

**Test.** In `tests/unit/reference/test_fixed_point_limits.py`, `test_small_job_leaves_float64_only_through_its_own_sensitivity` and
`test_unstable_job_keeps_the_tolerance_of_one_update` check what does hold. A first version claimed that
fixed point ends at most 4 times as far away as float64 with initial weights rounded to 16 bits. That was wrong: 3.4e-2 against 5.1e-3.
