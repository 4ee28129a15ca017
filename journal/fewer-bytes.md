# Fewer bytes per step, in the same rounds

## Problem

Traces on separate machines showed that the bytes through each server machine limit the step rate, on
`regional` and on `constrained`. Per step, Adam's update dealt 35 MB and the servers exchanged 29 MB for
it. The rows dealt 10.7 MB ahead. A further round was worth 1.5 MB with SGD and 2.5 MB with Adam, and no
integer could change.

A count per call site found no single large item. Of Adam's 66 dealt words per parameter, 20 went into
the lookup's circuit, 13 into its one-hot rows and products, 12 into comparison trees and 9 into
conversions of bits.

## Result

Counted on the engines, for the main job's layers. Each cell is before, then after. The bytes between
the servers include both directions. No run on separate machines timed these changes by themselves.

| Bytes per row or parameter | Upload | Between the servers | Rounds to the weights |
|---|---|---|---|
| A row | 5,968, 5,392 | 7,528, 7,528 | |
| Momentum SGD | 95, 93 | 60, 44 | 6, 6 |
| Momentum SGD, clipped | 211, 190 | 158, 131 | 12, 11 |
| Adam | 530, 473 | 432, 370 | 19, 19 |
| Adam, clipped | 636, 561 | 524, 451 | 24, 23 |

For 4,096 rows and 65,793 parameters, that is 3.6 MB less per step with SGD and 10.2 MB with Adam.

Processor time for Adam's update of 8,225 parameters, in ms, in three alternating pairs at a load average
of up to 90 on 32 cores. The noise exceeds the difference, as it did for the row task.

| | Before | After |
|---|---|---|
| Dealer | 3.9, 4.9, 3.7 | 3.4, 3.5, 4.7 |
| Each server | 5.8, 7.9, 6.6 | 5.6, 6.3, 6.5 |

A server's traced peak rose from 581 to 621 bytes per parameter, and the cache holds up to 16 more.

## Each change by itself

The rows' comparison deals 36 bits less per element, or 2.4 MB per step. The others are in words per
parameter, from the counts at their call sites.

| Change | Dealt | Sent by each server |
|---|---|---|
| The decay of `squares` reads its borrows from the lookup's opening and leaves | -1.9 | -0.8 |
| The inverse root keeps the exponent's sign until its product | -1.0 | -1.0 |
| A polynomial's dealt rows are a basis of its coefficients | -1.8 | 0 |
| The circuit does not open wires that are linear in opened ones | 0 | -1.1 |
| Both squares share one tree | -1.0 | -0.2 |
| The velocity's truncations take the cheapest trees, beside the longer branch | -1.0 | +0.2 |
| The update reuses the masked weights of the cached step (any optimizer) | 0 | -1.0 |
| With clipping, it reuses the expanded gradient instead | -2.3 | -1.7 |
| The folded weights' offset is dealt in 43 bits | -0.3 | 0 |

**The comparison's mask.** The leaves need XOR shares of the mask's bits, which were dealt because the
mask was a sum of two draws. Now it is their XOR, and the dealer adds it to the product's offset, which
it deals anyway. The primary's message is padded by its own draw inside that word, and the secondary's by
the word's pad. Without an offset the two forms cost the same, so only products use this one.

**The decay.** A truncation needs only the lowest bit of its result from a comparison. The low view is
`high * 2**32 + low + 1`, so with both rounding offsets, its bits 12, 32 and 44 are those of the decay's
three truncations. [The earlier estimate](optimizer-rounds.md) rejected this because the optimizer would
depend on the circuit's wires. `get_parities` and `truncate_each` state it in integers instead. Two leaves
per round made the decay one round longer than the lookup, so the last group before each bit may have three.

**The sign.** The lookup opened the constant of the exponent's row only to remove its sign. The product
with the velocity can do that for one dealt word. Each other sign then belongs to one table, and the servers get
shares of it from a column of ones. The clip factor keeps the unsigned form, which saves it a round.

**One tree.** Rounding to nearest at bit `k` has the lowest bit `x[k] XOR x[k - 1]`. That follows from bit
`k - 1` with one AND, beside the root of the tree.

**The cache.** The dealer needs the cached step's mask, so the attempt says whether `cache_id` names a step,
and the helper checks that. After a validation or a recovery, the update masks the weights again.

## Rejected by calculation

None of these was built.

| Idea | Why not |
|---|---|
| Other trees for the rows, now that single bits are free | Every tree saves the same 36 bits. With both directions, 3-bit leaves cost 134 bits, 2-bit leaves 145 and 4-bit leaves about 153 |
| Skip or narrow the 43-bit openings of the signs and the gated signs | Each server multiplies them by its own shares, so each needs all bits. The dealer could replace an opening only if it knew the opened bit, and with it the sign |
| Open the mantissa tables' rows in narrow rings, add them, and open the sum | 2.0 MB for a round |
| Select the window of public and mask bits, and subtract afterwards | 1.6 MB for a round |
| Square the exact truncations, without the selections | 1.1 MB for a round |
| Use the exponent's sign as the flag's mask, whose shares are free | A server knows how many ones its one-hot share has, so the sign is not uniform to it |
| Run the decay after the weights are published | It now sends 0.4 words per parameter, and would add 6 rounds before the state is stored |

## Wrong guesses

- Narrower rings for the conversions looked like the first gain. Every carry reaches a stored 64-bit share,
  so only the folded weights' offset could shrink.
- The cheapest trees alone gain little: they trade dealt bits for opened ones, which count twice.
