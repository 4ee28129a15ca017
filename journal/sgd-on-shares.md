# Momentum SGD on shares, and the silo optimizer

## Problem

The starting design estimated four truncations per parameter for momentum SGD. Each costs about four
rounds between the servers, after the last row of the batch, so they are on the critical path.

## Options

| Design | Elements truncated | Rounds | Words dealt per parameter |
|---|---|---|---|
| Gradient and `momentum * velocity` concatenated, then the rounded weights | 3 | 8 (calculated) | 14.7 (calculated) |
| `velocity += round(gradient - (1 - momentum) * velocity)`, then the rounded weights | 2 | 8 | 10.4 |
| The same with the truncation of truncation.md | 2 | 8 | 7.3 |
| The same if the gradient may reach 2**61 | 3 | 10 | 8.4 |

`momentum * velocity + gradient` can be ten times the gradient's bound and does not fit a word.
`(1 - momentum) * velocity` is a moving average, so the difference is at most twice that bound. With
a bound of exactly 2**61 it exceeds the truncation's domain by half a unit, and a one-bit truncation
must come first. Lowering the range check by 2% removed it.

Nesterov needs the gradient at the velocity's scale. That is `velocity - momentum * previous`, so it
costs no truncation.

## Master weights

A master weight is the rounded copy plus a residual. One truncation moves the residual's overflow to
the copy. That costs the same as truncating a one-word master, but the residual's scale follows from
the size of a step: 54 fraction bits for SGD and 63 for Adam, where a weight of 32 would allow 56.
Adam's product needs those bits.

## A dead unit drifted

With rounding to nearest, a velocity below `0.5 / (1 - momentum)` units never decays. With Adam, after
one gradient of 1e-7 and then zeros, the weight moved by 0.019 between steps 500 and 5,000. A public
offset before the truncation, uniform over the steps, makes the rounding unbiased. The same
experiment now gives exactly 0. The worst error of one rounding grows from half a unit to one.

## Writing the rule once

An arithmetic protocol with a float and a fixed-point implementation would have had to expose every
truncation, so it was not built. `rule.py` instead reduces the three optimizers, the schedule and the
bias corrections to the coefficients of one recurrence, and both sides evaluate that.

## Silo blocks: a wrong guess

Blocks that fit the L2 cache were expected to be faster. For 250,000 parameters, best of 100:

| Block | SGD | Adam |
|---|---|---|
| 4,096 | 0.61 ms | 1.43 ms |
| 16,384 | 0.33 ms | 1.05 ms |
| 65,536 | 0.33 ms | 0.96 ms |
| None | 0.35 ms | 0.91 ms |

Blocks of 65,536 remain only because they bound the scratch memory of a large model.
