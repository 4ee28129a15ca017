# A silo's plaintext work

## Problem

Every step waits for each silo to update its weights, round them, read its rows and run its layers.
`benchmarks/silo_compute.py` times each part on one core. For the `wide` job (1 million embedding
parameters) one chunk of 144 rows and the work per step took about 19 ms, of which only 4 ms were
the layers. The rest was NumPy passes over 9 MB vectors. For two rows of `many-silos`, nearly all
was the fixed cost of about 100 NumPy calls. Every integer and float bit had to stay the same.

## Roofline

| Part | Limit | Reached |
|---|---|---|
| Both passes of `benchmark`, 144 rows: 61 million multiply-accumulates | 1.39 ms at the 44 GMAC/s of one Zen 5 core (matrix-product.md) | 1.62 ms in the best sample, from 2.00 |
| Out-of-place update with rounding, `benchmark` | 74 us to copy the same bytes | 104 to 158 us |
| The same for `wide` | 2.2 ms to copy the same bytes | 2.4 to 3.1 ms |

The layers' products already ran at 39 to 47 GMAC/s, so only the passes around them could gain.

## What each change gained by itself

Microseconds per call on an otherwise idle Zen 3 with AVX2. Each figure is the median over three
alternating runs of the best of 25 samples. Single runs on the shared host were up to 1.8 times slower.

| Change | Part | `benchmark` | `fraud-team` | `wide` | `many-silos`, 2 rows |
|---|---|---|---|---|---|
| One kernel for the optimizer, not 7 to 13 passes | Update in place | 237, 167 | 1,034, 489 | 5,555, 2,210 | 9.0, 2.1 |
| It writes the next state and the rounded weights | Update, then `encode_weights` | 451, 216 | 1,395, 754 | 7,326, 2,992 | 12.1, 2.4 |
| Rounding by adding 1.5 * 2^52 | `encode_weights` | 214, 75 | 361, 137 | 1,771, 636 | 3.1, 1.4 |
| Gather, checksum and widening in one kernel | `read_chunk` | 43, 10 | 44, 10 | 44, 10 | 24, 2.9 |
| Bias, ReLU and rounding in one pass, and no coroutines | Forward | 1,327, 1,173 | 1,385, 1,262 | 1,405, 1,270 | 17, 6.6 |
| That, a byte per ReLU sign, and adding into the caller's sum | Both passes and the sum | 3,795, 3,473 | 4,168, 3,953 | 5,110, 3,895 | 42, 21 |
| Scaling and rounding in one pass | `encode_activations` | 86, 54 | 82, 51 | 84, 51 | 7.3, 5.9 |
| Horner's rule in one call | Loss gradient | 41, 24 | 40, 23 | 42, 23 | 36, 20 |
| One pass for both factors; the old figure omits the first | `decode_cut_gradient` | 39, 26 | 40, 23 | 40, 25 | 3.1, 2.7 |
| Limbs in blocks that fit the L1 cache | Squares for clipping | | | 6,353, 1,294 | |

Each cell is before, after. The old out-of-place update also copied the state first and the weights
afterwards, which the second row does not count. On a busy Zen 5 with AVX-512, the medians for
`wide` were 5,486 and 2,680 for the second row, 3,847 and 2,404 for both passes, and 5,959 and 727
for the squares. There, the gain of both passes for `benchmark` (2,296 and 2,118) was within the
noise: the ranges were 2,004 to 2,429 and 1,811 to 2,477.

Every silo also permutes the 4,096 positions of each batch. Cycle walking ran one value at a time,
which costs most just above a power of two. Keeping the unfinished values contiguous gave, on Zen 5:

| Rows | AVX-512 | AVX2 | Portable |
|---|---|---|---|
| 60 million | 36, 20 | 80, 73 | 84, 103 |
| 1.2 million | 145, 32 | 184, 113 | 179, 188 |

The portable build's loss is within the noise of that run: its case without any walking went from 72
to 96 too.

## The same bits

GCC fuses `a * b + c` by default where the target has FMA, so AVX2 and the portable build would have
rounded differently. The module now compiles with `-ffp-contract=off`, and the exact float64 tile
asks for its FMA explicitly. The tests compare the bits of every kernel with NumPy on each instruction
set. After 70 steps, all four profiles had the released commit's digests with AVX-512 and with AVX2.

## What failed or was rejected

- **A product kernel of the silo's own, with the bias and the ReLU in its tile.** The first plan
  assumed 60 GMAC/s. The core's limit is 44, and the shared kernel reaches 90% of that. The separate
  pass costs 29 us of a 2.3 ms chunk, so a second tile kernel was not worth having.
- **Packing the weights once per step.** The products are at 90% or more with their packing, and an
  executor has only one or two chunks per step. Not built.
- **Range maxima in the finishing pass.** All five `get_row_maxima` calls of a chunk take 25 us.
- **Narrower integers.** The operands have 15 to 23 bits, so 16-bit multiplications need four
  products for one. matrix-product.md measured 32-bit ones as no faster.
- **Skipping the zeros after a ReLU, or the zero rows of an embedding gradient.** The time of an upload
  would then depend on the rows, and the servers can see that time. Not built.
- **The update's running maximum went through the stack**, because the final reduction indexed the
  vector. Wrong guess: that chain was the limit. Without it the time stayed at about 120 us.
- **Sorting the batch as 32-bit integers** saves 4 us of 13, and would limit the row count.
- Not tried: non-temporal stores for the out-of-place update. The state's rows are not aligned.
