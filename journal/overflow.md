# Keeping every value inside 64 bits

## Problem

Overflow must never commit, a check after a wrap is unsound, and rows with standardized values of
200 must train. The benchmark model should also need no truncation per row. A logit is then a
product of three factors, and static limits do not fit: with 16 fraction bits each, an activation
norm of 2^10 and weight norms of 2^6 and 2^5 need 69 bits.

## Options

| Option | Why not |
|---|---|
| Tight static limits on activations and weights | Estimated norms after a long Adam run reach them, and a refusal is final |
| Check the product of measured norms | Adaptive, but the bound at step 1 is already 2^16.7 of a possible 2^18 |
| A loss scale that adapts each step | The servers would learn the scale, and so the loss, or need one more secret product. A spike still overflows |
| Truncate and range-check every element | About twice the material per hidden unit |
| 128-bit words | Twice the bytes |
| The owner scales each row | Kept |

These were compared on paper. Only the last was built.

## Decision

Linear and ReLU layers commute with a positive factor on a row, if the bias input takes the factor
too. The owner scales each row, with its bias input, to a norm of 2^15, and divides the factor out
of the logit and the cut gradient. A heavy tail then costs no headroom in the forward pass, the ReLU
compares 36 bits, and the weight limit can be 16 per unit, 28 times the initial norm.

The range moves into the loss gradient, which is multiplied by the row's norm. Its sum over the batch
is limited, and that leaves about 12 fraction bits for an ordinary row. A legitimate row's gradient
is often only a few such units, so it is rounded with a dither keyed by seed, step and global row index.
[Accuracy](accuracy.md) has the result: 2.9e-5 from float64 at step 100.

A sum of squares of a masked tensor deals one word, so norm checks are nearly free. Where the bound
from earlier checks would let the squares wrap, the tensor is first rounded more coarsely. Deeper
models truncate after each hidden layer and check each row's activations and the batch's gradients
that way. All checks end in one vector that is compared on shares, and only its bits are opened.

Silo layers are checked locally, per row, against 2^61 / batch size. A check on their batch sum
would allow more, but its terms arrive last, so it would add five rounds before every commit.

## Wrong guesses

- One per-row limit for hidden gradients looked enough for deep models. Its resolution would have
  rounded legitimate rows' gradients to 0, so they are checked over the batch.
- The plan was believed sound as written. An independent search found that a warm start could bring
  in a weight whose square wraps; see [range proof](range-proof.md).
