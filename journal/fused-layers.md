# Fusing linear, ReLU, linear

## Problem

At `baseline`, the largest bank uploaded about 17 MB per step and made two round trips to the servers
before its backward pass. `regional` ran at 166 steps per minute, with a goal of 300.

## Options

| Option | Outcome |
|---|---|
| Send activations in fewer bits, layer by layer | Impossible there: the weight gradient multiplies them with a 46-bit factor, so their shares need all 64 |
| Mask in a small ring and lift on the servers | Lifting deals as many bits as it saves |
| Reveal the logit's derivative `u`, and sum `t = x.T @ (d * s)` | Kept. `nn/server/fused_layers.py` has the algebra |

The fused order gives the same integers, so the reference keeps the layer-by-layer pass and every
cluster test compares the two. Its second gain was not foreseen: neither `u` nor `t` has three
factors at full scale, so the rows fit in 43 bits. Only the 65,793 sums are lifted to 64 bits, and
not 2 million activations. `d * s` is only multiplied with an owned tensor, so it needs no dealing.

| Counted per row | Layer by layer | Fused, 43 bits |
|---|---|---|
| Upload during the step | 6.2 KB | 3.5 KB |
| Upload a step ahead | 5.2 KB | 2.8 KB |
| Download | 4.1 KB | 2.8 KB |
| Between the servers | 13.2 KB | 7.8 KB |
| Round trips to the bank | 2 | 1 |

The update pays for it with 3 more rounds and 4.4 MB more per step. [Wide area](wide-area.md) has
the measured gain of fusing and of the narrow ring, each by itself. On one machine there is none.

## What went wrong

Words after the last full block of 512 are sent unpacked, so that no message has padding. The
[independent review](independent-review.md) found that in a reveal, their 21 high bits told the
row's owner something about inactive units' weights. They are now cleared.

## One product for `u`

`u` first cost each server two matrix products. With the masks doubled, one product per server gives
`2u`, and the dealer's offset is `-2 (a0 - a1) @ (b0 - b1)`. The guess was that this needs a 44-bit
ring, but `u` has only 42 bits: it is `t` that needs 43. The ring's width is part of the stored
gradient's format, so a model whose `u` fills the ring keeps the two products.
[Row tasks](row-tasks.md) has the gain.
