# Adam and gradient clipping on shares

## Problem

The range checks allow a mean gradient of 2**9, and `eps = 1e-8` asks for a resolution near 2**-33.
So the gradient has 42 bits and the sum of its squares 94, and any step can be a spike from zero to
the limit. The result must not depend on masks, and Adam must keep 70% of SGD's throughput.

## Rejected by calculation

None of these was built.

| Idea | Why not |
|---|---|
| One word for the second moment | It leaves the gradient 26 bits: either 1e-7 rounds to 0 or a bias gradient of 0.5 saturates |
| Newton steps from the previous inverse root | They diverge after a spike |
| Keep `sqrt(v)` as state | Its rounding adds up over 1,000 steps, and each step needs two normalizations |
| Keep the exponent as state | A spike still needs the gradient's leading bit, and `eps` makes the function bivariate |
| Everything in logarithms | Three function evaluations in sequence: about 39 rounds |
| Normalize by a product, truncate, evaluate a cubic, truncate | About 10 more rounds and 7 more words than the tables |

## Design

1. The sum of squares is exact in two words. The gradient is rounded at two scales, 16 bits apart.
   The coarse square goes to the high word, and the difference of the squares to the low word.
2. A Boolean circuit finds the leading bit and the 11 bits below it. A zero test on `public - mask`
   need not wait for the borrows, because a zero bit's outgoing borrow is local. So both scans run in
   the same five rounds.
3. XOR shares of a one-hot vector differ by +1 or -1 in one row, so a table lookup is local up to that
   sign, which one product removes.
4. Within one exponent, `1 / (sqrt(v) + eps)` is nearly a quadratic in the mantissa's inverse root. The
   exponent selects three coefficients, with `lr`, `eps` and the bias corrections folded in at each
   step. A bipartite table gives the two polynomials. The largest relative error over all mantissas
   and 200 values of `eps` is 4.6e-4.
5. The update is bounded, so velocity times inverse root fits a word although each has a wide range.
   The velocity is never normalized.

Two details, each switched off by itself. The figure is the largest error over 3,000 steps of spikes,
zeros and noise, as a fraction of the bound in docs/optimizers.md:

| Variant | Error |
|---|---|
| As built (the same after 30,000 steps) | 0.33 |
| Decay by a constant 4/4096, in place of alternating 4/4096 and 5/4096 | 13 |
| No coarse velocity, so the inverse root has few bits at the largest gradients | 189 |

## Cost

[Fewer rounds](optimizer-rounds.md) replaced the circuit and the products with the same integers.

Per parameter, for tasks of 11,008. CPU time is for all three parties, best of 25 on a loaded machine,
where repeated measurements of one variant gave 24 to 38 ms.

| Variant | Rounds | Words dealt | Words sent by each server | CPU |
|---|---|---|---|---|
| First version | 22 | 55.1 | 44.3 | 30 ms |
| Branches in sequence | 54 | 55.1 | 44.3 | 21 ms |
| Borrow blocks of 2 bits, not 4 | 23 | 53.2 | 46.8 | 28 ms |
| Lookups without cache blocking | 22 | 55.1 | 44.3 | 39 ms |
| Truncations packed to the bit (current) | 22 | 53.9 | 43.1 | 24 to 35 ms |

The target was 40 dealt words, and it was missed. By count, the lookup deals about 22 words of bit
planes and the eight truncations about 23. The profile is flat: the largest entries are the AES
streams, at 12%, and the lookups' expansion of bits to words, at 11%.

The benchmark job with 14 silos on an idle 32-core machine at commit 9aa92dc, 150 steps, alternating, each
with the reference digest. It has no embeddings.

| | Steps per minute | From the gradient sum to the updated state | Between the servers |
|---|---|---|---|
| Momentum SGD | 461, 458, 488 | 25, 29, 25 ms | 63 MB |
| Adam | 322, 380, 393 | 65, 56, 56 ms | 109 MB |

That is 70%, 83% and 81%; the first Adam run waited for the host's CPUs. Adam adds about 30 ms, so it
keeps 70% only while an SGD step takes 70 ms or more. Not yet tried: native kernels for the lookup and
the comparison, pruning the high word's unused bits, and carrying only every eighth step.

## Clipping

The squared norm of 300,000 elements leaves 21 bits per limb, so each element is split in two, and
the summary holds the sums of the limbs' products. The factor then reuses Adam's inverse root, and one
comparison caps it at 1.

Two first guesses failed in the tests:

- A factor with a fixed 26 fraction bits left the clipped gradient 35 bits below `max_grad_norm`. At
  a limit of 1e4, AdamW's weights were 3.8% off after 100 steps. The factor now loses one bit for each
  doubling of the limit above 1, and that test is within 0.1%.
- At most four limbs did not cover every legal job, and the refusal came during the first step. The
  limb count now follows from the job.
