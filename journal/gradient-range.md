# Range and resolution of gradients with Adam and a class weight

## Problem

With Adam and `pos_weight` 1,000, 30,000 steps need a `gradient_scale` of 1,024, and at that scale the
holdout metrics after 1,000 steps left the floating-point range ([accuracy](accuracy.md)). One number
set both the range and the resolution. The recorded guesses were a scale that follows the step, and more
bits of the server weights.

## Which rounding matters

A float32 copy of the step, with each rounding behind a switch, trained `adam-rare`. The figure is the
relative distance of the layers' weights from unrounded runs: the geometric mean over seeds 21 to 26.
"Forward" rounds activations to 16 bits, silo weights to 20, and server inputs and weights to 15.

| Rounding | Step 10 | Step 30 | Step 100 |
|---|---|---|---|
| Forward alone | 1.9e-3 | 4.9e-3 | 3.3e-2 |
| Also loss gradient times row norm, to 2**2 (scale 1,024) | 1.2e-2 | 2.7e-2 | 7.7e-2 |
| The same to 2**-2 (scale 64) | 3.1e-3 | 7.6e-3 | 4.0e-2 |
| The same to 2**-4 | 1.8e-3 | 4.8e-3 | 3.4e-2 |
| The same to 2**2, with the unrounded value for the silo layers | 4.8e-3 | 1.5e-2 | 5.9e-2 |
| Also silo row gradients, to 10 bits (scale 1,024) | 2.8e-3 | 9.8e-3 | 5.2e-2 |
| The same to 14 bits | 2.0e-3 | 4.9e-3 | 3.4e-2 |
| Also Adam's mean gradient, to 21 bits (scale 1,024) | 2.4e-3 | 5.5e-3 | 3.7e-2 |
| The same to 25 bits | 1.9e-3 | 4.7e-3 | 3.3e-2 |
| Forward with 17-bit server inputs and weights | 8.4e-4 | 2.5e-3 | 2.2e-2 |
| Forward with 4 more bits everywhere | 5.0e-4 | 1.9e-3 | 1.9e-2 |

So 4 to 6 bits of gradient reach the floor that the forward pass sets. **The guess about the server
weights was mostly wrong:** a rounding changes the sign of some ReLUs, so the error falls only with about
its square root, and chaos takes most of the gain. Over seeds 21 to 30:

| Run | Step 10 | Step 100 | Step 300 | Step 1,000 |
|---|---|---|---|---|
| float32, perturbed by 2**-24 | 3.8e-6 | 6.3e-4 | 0.059 | 0.34 |
| Only the silo's forward rounding | 9.4e-4 | 2.6e-2 | 0.14 | 0.39 |
| Forward alone | 2.4e-3 | 3.9e-2 | 0.16 | 0.41 |
| Everything at scale 1,024 | 1.3e-2 | 8.1e-2 | 0.21 | 0.46 |

Any 16-bit arithmetic therefore stays about 1.2 times as far from a float32 run, at step 1,000, as
another float32 run is. Only the part from 0.46 to 0.41 can be removed within 64-bit words.

## Options

| Option | Outcome |
|---|---|
| A scale that follows the step, or the job's step count | Not built. It guesses how fast activations grow, a warm start breaks the guess, and a refusal is final |
| The plan with truncations for all such jobs | Not chosen for fusable layers: it gives up fusing and the narrow ring |
| Truncate `t` before its product with `v` | Not built: each bit widens the ring of every row |
| A larger input norm for heavy rows | Not built: 4 bits make the logit's bound 2**62.5 |
| A batch-sum check for the silo layers | Not built: five more rounds before each commit |
| Headroom | Kept |

## Headroom

The large values are single rows, so only the limits on a row need the whole class weight.

- **Server layers.** The row limit was a sixteenth of the limit on the batch's sum, because the cut
  gradient `d * u` had to fit a word. With fused layers the owner forms that product itself, and float64
  holds it. A row may now use the whole sum limit, which gives 5 bits: the resolution is 2**-3. The row
  limit is half of that at scale 1,024, of which 10% had been used, and the sum limit is a thirty-second.
  The reference must fuse for these jobs. Two layers with several outputs take the plan with
  truncations for a class weight above 32, and fusable ones for batches above 16,384 rows.
- **Silo layers.** The backward pass is linear in the activations and weights, so it can round them 4
  bits more coarsely without changing a ReLU. The gradients get those bits, and every limit stays.
- **Plans with truncations** gained nothing at first: 16.5% against 17.5% below. Their static bound on
  the gradient allows a mean of 2**26, and Adam keeps 42 bits below the bound, so `eps` was
  raised to 1.5e-5. `max_grad_norm` = 1,000 gave 2.9%, which showed the cause. A norm check on the
  gradient's batch sum now lowers the bound by 8 bits. The first try gave 12%, because the optimizer
  never shifted a gradient to the left.

Distance from float64 after 10 steps, as a part of the distance that the weights moved, on 400,000 rows
with 0.02% fraud. Seeds 7 and 8:

| Server layers | Scale 1,024 | Headroom |
|---|---|---|
| 512-128-1 | 22.7%, 25.7% | 1.7%, 4.1% |
| 256-512-128-1 | 17.5%, 21.2% | 3.0%, 4.1% |
| 512-128-2, cross-entropy | 29.4%, 30.9% | 2.7%, 4.3% |
| None | 7.2%, 10.1% | 1.3%, 6.5% |

Class weights up to 16 get no headroom: their gradients are at the floor already, and a narrower sum
limit could refuse data with many positives. SGD gets none, since its activations do not keep growing.

## Cost

Steps per minute on an idle 32-core Zen 3 machine, alternately, with correct digests. The new code also has
[shorter checkpoint intervals](recovery-time.md#a-shorter-copy).

| Job | 9acdb40 | 319963e |
|---|---|---|
| `fraud-team` with `pos_weight` 1,000 | 426, 392, 399 | 399, 408, 424 |
| `fraud-team` | 417, 405, 396 | 406, 411, 413 |
| `benchmark` | 537, 534, 547 | 537, 562, 541 |

With the norm check, server layers 512-128-64-32-1 and `pos_weight` 1,000 made 361, 377 and 398 on a Zen 5 machine,
against 386, 382 and 402 in turn. The move of weighted multi-class jobs to the plan with truncations was not timed.

## Two faults on the way

- The first fused reference run was 85% off. The owner runs its backward pass after its last input, and
  the reference had never needed to resume it there.
- An activation just below its limit rounds up to 2**27, and times a gradient of 2**36 the check's own
  product would wrap. The check now divides.
