# A gradient tolerance for trained weights

## Problem

The stated bound, `1e-3 * g + 2**-9 * w / sqrt(batch_size)`, was fitted at initial weights. A trained job exceeded it by a factor of 1.6,
and a constructed one by 7. Later layers multiply each rounding error, and the bound had no term for that.

## Derivation

A layer's gradient is the mean over rows of its output gradient times its inputs. With the names of docs/numerics.md, to first order:

1. Rounding a layer's weights and outputs changes each output by about `u * A` at most. The errors of different outputs are independent, so
   they reach the logits through the Frobenius norm `J[l]`, without a factor for the width. Their sum over the layers is `z`.
2. The loss gradient is then off by `c * z`, and the layer's output gradient by `J[l]` times that.
3. The errors of the inputs (`x`) and of the backward pass (`y`) grow by at most each layer's spectral norm.
4. All rows share the rounded weights, so these terms are added over the rows without cancellation.
5. Only the dither is independent between rows. Its standard deviation is at most half a unit, and the last term allows four of them
   for one logit. `t` follows from `LAZY_MIN_GRADIENT_BITS`.

## Options

| Option | Result |
|---|---|
| The old bound times a fitted function of the norms | Not built. It would again hold only where it was fitted |
| Products of spectral norms in place of `J`, and the loss's largest curvature | Not built. A rough estimate for the trained benchmark model gave a logit error of 0.4, which says nothing |
| Each row's own `J` and `c` | Chosen. No constant was adjusted after the first run |
| Finer arithmetic | Needs words above 64 bits, and changes every digest |

The old bound stays for initial weights, with its tests, because it needs no float64 pass.

## Measurements

The sweeps call `measure_random_job` of `tests/unit/nn/test_gradient_bound.py` with generator seed 100. Each figure is a job's worst layer.

| Weights | Jobs | Error over bound: median | 90th percentile | Largest |
|---|---|---|---|---|
| `scale_initial_weights` | 1,000 | 0.009 | 0.04 | 0.21 |
| `train_weights` | 150 | 0.003 | 0.015 | 0.12 |

For the benchmark job after 1,000 float64 steps on 1 million rows, one batch had these figures:

| Layer | `silo.0` | `silo.2` | `server.0` | `server.2` |
|---|---|---|---|---|
| Error over bound | 0.14 | 0.11 | 0.08 | 0.04 |
| Error over gradient | 0.11 | 0.03 | 0.02 | 0.01 |

So the bound is typically 100 to 400 times the error on random jobs, and 7 to 28 times on the trained benchmark model. It still detects a
missing dither, which a test checks. In a tenth of the trained jobs it exceeds the gradient 70 times or more.

The old tests drop rows with a ReLU input within 1e-3 of 0. No fixed margin suits large weights, so the new ones compare the signs
of both arithmetics. That drops 1.1% of the benchmark's rows at step 0, and 0.5% at step 1,000.

## Does the error of 11% matter?

An independent check trained the benchmark job for 1,000 steps with a fifth of the rows held out, and measured `silo.0` on the next 64 batches,
including rows with a switched ReLU. The error was 0.6% to 2.8% of the gradient, with a median of 1.2%, so it did not reproduce the single batch above.
Its mean norm was 9.1e-5, against 7.7e-3 for a batch's deviation from the mean gradient. The mean of the 64 errors had a norm of 2.0e-5, where
independent noise would give 1.1e-5. That is 1.3% of the mean gradient.
After 3,000 steps, that job's weights were 6.0e-4 from PyTorch float64. The whole 14,649 steps were not measured.
