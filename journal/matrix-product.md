# The matrix product modulo 2^64

## Problem

A step of the main job needs about 5 GMAC (10^9 multiply-accumulates) over all parties, and BLAS has
no 64-bit integer product. A plain triple loop compiled for AVX-512 reached 5 to 7 GMAC/s on the
job's shapes and 0.3 to 0.7 on `A @ B.T`. The kernel must give identical bits on every processor.

## Method

One core of a virtual AMD EPYC (Zen 5), GCC 12. The host is shared: the same binary ran at 18 or at
41 GMAC/s a minute apart. So all variants were loaded into one process and timed alternately, 100 to
700 samples each. Compare figures within one table only.

## Roofline

Register-only loops of 512-bit instructions, best of 600 samples, while a chain of scalar additions
ran at 2.78 GHz:

| Inner loop | Instructions per vector of 8 MAC | Limit, GMAC/s |
|---|---|---|
| `vpmullq` + `vpaddq` | 2 | 40 |
| `vpmuldq` + `vpaddq` (32-bit operands) | 2 | 39 |
| Winograd with `vpmullq` | 2, half as many multiplications | 44 |
| Three IFMA (a lower bound for a limb split of full words) | 3 | 15 |
| One IFMA (sums below 2^51) | 1 | 45 |
| float64 FMA (sums below 2^51) | 1 | 44 |
| FMA and IFMA alternating | 1 | 44 |
| Winograd with IFMA (sums below 2^51) | 1.5 | 59 |
| Winograd with FMA, alternating with plain FMA | 1.33 | 66 |

The core issues two multiplications and four vector instructions per cycle, so the limit for full
words is 16 MAC per cycle: 44 GMAC/s at 2.78 GHz, 47 at the highest clock seen (2.9 GHz).

Wrong guesses: narrow multiplications are no faster than `vpmullq` on Zen 5, and FMA and IFMA do not
add up, because they share the two multipliers. A limb split therefore always loses here. That
includes 16-bit values times full words: two IFMA cost more than one `vpmullq`, so that was not built.

## Design

Operands are packed into strips, and an 8 x 16 tile stays in registers (4 x 8 on AVX2).

- Full words use Winograd's inner product, `a0*b0 + a1*b1 = (a0+b1)*(a1+b0) - a0*a1 - b0*b1`, which
  is exact in any commutative ring.
- If a scan of both operands proves that no partial sum exceeds 2^51, the tile uses float64 FMA. The
  scan stops at the first large element, so shares pay for eight rows at most.
- Products with at most four rows, matrix-vector products and outer products skip packing.

Median GMAC/s, AVX-512, 700 alternating samples:

| Rows x depth x columns | Words, no Winograd | Words, chosen | 20-bit, word kernel | 20-bit, FMA (chosen) | 20-bit, Winograd + FMA | 20-bit, Winograd + IFMA |
|---|---|---|---|---|---|---|
| 256 x 64 x 256 | 32.4 | 33.0 | 41.9 | 42.7 | 48.4 | 51.0 |
| 256 x 256 x 512 | 34.2 | 35.3 | 41.7 | 43.1 | 49.2 | 51.3 |
| 256 x 512 x 128 | 37.7 | 40.7 | 39.7 | 39.7 | 44.6 | 47.1 |
| 512 x 256 x 128, `A.T` | 37.2 | 40.4 | 40.9 | 41.5 | 47.0 | 49.0 |
| 256 x 256 x 512, `A.T` | 38.6 | 41.8 | 40.9 | 42.8 | 48.2 | 50.0 |
| 256 x 512 x 256, `B.T` | 37.6 | 40.6 | 40.3 | 41.2 | 46.5 | 48.9 |

The host was busier during the first two rows of words. The best samples of the chosen kernels were
39 to 45 GMAC/s, about 90% of the roofline. With other work on 14 cores, medians were 25 to 33.

## What each change gained by itself

| Change | Case | Before | After |
|---|---|---|---|
| Winograd | AVX-512, words | 37.7 | 40.7 |
| Winograd | AVX2, words | 6.3 | 7.3 |
| Winograd | Portable, words | 2.2 | 2.3 |
| float64 for small operands | AVX-512 | 41.7 | 43.1 |
| float64 for small operands | AVX2 | 7.2 | 16.5 |
| Low and cross terms in separate accumulators, instead of GCC's emulated multiplication | AVX2, words | 6.4 | 7.0 |
| Pack in memory order instead of strip by strip | 512 x 256 x 128, `A.T`, 20-bit | 30.1 | 36.3 |
| The same | 8 x 256 x 512 | 6.3 | 10.7 |
| Thin products read `b` by rows instead of by column segments | 4 x 256 x 512 | 4.5 | 11.6 |

Winograd and float64 gain little on Zen 5 with AVX-512. They stay because of AVX2, and because
`vpmullq` is slow on Intel processors, where they should gain more. No Intel processor was measured.

## What failed or was rejected

- **Block sizes barely matter.** Depths of 128, 256 and 512, 128 to 512 columns and 32 to 128 rows
  were within about 6% of each other. 128 x 512 with 32 rows was marginally the best.
- **float64 in the portable build** ran at 1.1 GMAC/s against 3.7 for words, so it is disabled there.
- **Winograd with IFMA** is 19% faster on small operands. Silo layers need about 1.75 GMAC per step,
  so it would save about 7 ms of processor time per step, spread over all silos. It issues three
  instructions where FMA issues two, so it should lose on a core with two 512-bit ports, and it would
  need a fourth kernel table selected by processor vendor. It is kept as
  `experiments/ifma-small-operands.patch`; it applies to commit 2c5c32f. Port it if silo products
  dominate a profile on Zen 5.
- **Winograd alternating with plain FMA** has the highest roofline but measured below IFMA. It needs
  30 loads per 64 arithmetic instructions, and operands of similar magnitude to stay exact.

## The other kernels

Both slow cases looked vectorized in the source (256 x 512 words, AVX-512, best sample):

- `to_bit_planes` took 1.47 ns per element for 131,072 elements but 0.68 for 131,584. Planes that are
  a power of two apart share cache sets. Vectorizing the input transposition, the first guess, gained
  nothing (144 to 142 us). Writing each plane in runs of 512 bytes took it from 156 to 86 us.
- `encode_fixed` did not vectorize while one loop both checked and converted. Two loops took it from
  231 to 46 us. A version with `floor()` was as fast on AVX-512 but 3 to 7 times slower elsewhere.

A call on 4 x 32 words takes 0.1 to 0.6 us, because the C functions allocate their own results and
have no Python wrappers.

## Checks

The tests compare every instruction set with NumPy, including sums exactly at the float64 limit. In
a one-time check, 600 random cases gave one checksum under GCC with AddressSanitizer and
UndefinedBehaviorSanitizer, under Clang, and on aarch64 in QEMU.

## Later: products in a narrow ring

Fused rows need only 43 bits, so `matmul` takes a bit count. Best of 300 alternating samples on a
loaded Zen 5, GMAC/s:

| Rows x depth x columns | AVX-512, 64 bits | AVX-512, 43 bits | AVX2, 64 bits | AVX2, 43 bits |
|---|---|---|---|---|
| 144 x 512 x 128 | 33.8 | 42.9 | 9.6 | 11.1 |
| 144 x 128 x 513, `B.T` | 38.3 | 42.6 | 9.5 | 10.8 |
| 512 x 144 x 128, `A.T` | 36.6 | 40.8 | 9.1 | 10.5 |

- **AVX-512** uses Winograd with IFMA up to 52 bits, if the processor has it. The roofline is 59.
  The tile takes 80% of the product's time, so it runs at about 53.
- **AVX2** splits a word at bit 31, up to 47 bits. That takes 12 vector instructions per 16 MAC in
  place of 14, so the roofline is 15 at four instructions per cycle. The guess was that the word
  kernel lost much to its small tile, and that the split would gain 50%. Both kernels are in fact
  limited by their instruction counts.
- **Counted, not built, for AVX2:** three 16-bit limbs (12 instructions), float64 for a 22-bit limb
  with 32-bit cross terms (12), and float64 for a 27-bit limb with a 16-bit correction (10).
- **Packing a step's weights once was not built.** All packing is 12% of a narrow product on AVX-512
  and 4% on AVX2. The weights are under half of that, and the dealer would have to hold them packed
  too, for about 3% of a task.

## Later: AMX

This and the next sections were measured on a virtual Intel Xeon. `amx.c` splits words into signed 8-bit limbs. A ring of n bytes needs
n(n+1)/2 limb products, and two operands of 3 limbs need 9. One instruction computes 16,384 limb products in 7 ns, so the roofline of 43
bits is 111 GMAC/s. Median GMAC/s:

| Rows x depth x columns | Operand bits, ring | Limb products | Quiet: AVX-512 | AMX | Busy: AVX-512 | AMX |
|---|---|---|---|---|---|---|
| 256 x 256 x 512 | 20, 20, 64 | 9 | 34 | 66 | 20 | 38 |
| 256 x 512 x 128 | 22, 63, 43 | 15 | 27 | 55 | 17 | 23 |
| 144 x 512 x 128 | 63, 63, 37 | 15 | 26 | 54 | | |
| 64 x 512 x 128 | 63, 63, 45 | 21 | 27 | 42 | 16 | 17 |
| 512 x 144 x 128, `A.T` | 63, 63, 43 | 21 | | | 17 | 13 |
| 256 x 512 x 128 | 63, 63, 64 | 36 | 13 | 28 | 8 | 11 |

The busy columns precede the balanced IFMA kernel. Wrong guess: that AMX would win by a factor of three everywhere. On the busy machine, a
register-only loop took 15 ns per instruction, and 27 ns with one tile load each, from L1 or L2 alike. The likely cause is the core's other hardware thread.
So `matmul` compares the padded tiles' limb products with a cost of the vector kernels that was measured in the busy state. Other products keep the vector kernels.

- The limb count follows the operands' magnitudes, but is at least 3, and 4 for one operand. A chunk's gradient could otherwise need more limbs, and
  more time, exactly if it has a fraud row. A minimum of 3 for both [was too low](processor-time.md#independent-test). As with the float64 kernel, an extreme value still changes the time.
- **VNNI was not built.** At two instructions per cycle, 8-bit limbs give 6 MAC per cycle for 43 bits, and 16-bit limbs 11. IFMA gives 12 on Intel and 24 on Zen 5.

The ring tests pass under AddressSanitizer and UndefinedBehaviorSanitizer, which do not see the tile instructions' accesses.

## Later: balancing IFMA

Winograd's inner product takes two additions per multiplication, and a plain product takes the one port that multiplies. Using Winograd for two thirds
of the depth needs 8 instructions per 48 MAC instead of 9, half of them multiplications. The three products of a row task went from 22.2, 22.0 and 22.3 GMAC/s to
25.7, 25.9 and 26.7. By instruction count, Zen 4 and Zen 5 should gain up to 12%; neither was measured.

## Later: no gain on AVX2

- **float64 for the low limb,** with 16-bit cross terms, fits 39 bits, or 45 if one operand has 17. It has 8 instructions per 16 MAC instead of 12, and
  ran at 9.4 GMAC/s against 9.1. The count was the wrong measure: its four FMAs have only two ports, and the registers do not suffice to interleave the cross terms.
- **Removing GCC's register copies** from the inner loops, 8 of 32 instructions in one, changed nothing.
- **Counted, not built:** 8-bit cross terms for up to 38 bits (10 instructions), and two `vpmulld` products with an 11-bit limb for 43 bits (10 on Zen 3, 12 on Intel).
  Each would save at most 2% to 4% of a step. One level of Strassen's algorithm would save about 6% of a product of this size.

## Later: Zen 3 under load

The earlier AVX2 trials ran on an Intel processor or on one idle core. On a 32-core Zen 3, 24 processes multiplied at once, each after evicting its L2 cache.
That takes a third off every kernel, presumably because virtual cores share a physical one. Median GMAC/s:

| Rows x depth x columns | Operand bits, ring | Alone: before | After | 24 at once: before | After |
|---|---|---|---|---|---|
| 250 x 256 x 512 | 20, 18, 64 | 18.4 | 20.6 | 12.3 | 14.7 |
| 250 x 512 x 256, `B.T` | 20, 18, 64 | 19.8 | 19.2 | 12.6 | 14.3 |
| 250 x 512 x 128 | 64, 64, 37 | 12.5 | 12.7 | 7.4 | 7.9 |
| 250 x 128 x 513, `B.T` | 64, 64, 43 | 12.0 | 13.1 | 7.2 | 7.9 |
| 512 x 250 x 128, `A.T` | 64, 64, 43 | 12.7 | 13.0 | 7.2 | 7.8 |
| 512 x 250 x 128, `A.T` | 16, 64, 43 | 12.5 | 14.0 | 7.5 | 10.4 |

| Change, by itself under load | Before | After |
|---|---|---|
| A float64 tile of 4 x 12 instead of 4 x 8 | 13.0 | 14.5 |
| With that tile, the columns of `b` stay in L1 instead of the rows of `a` | 15.1 | 17.2 |
| One function per tile kernel, with accumulators that GCC does not copy (narrow) | 7.2 | 7.8 |
| `matmul_split.h` for a dealer's small rows: float64 for 29 bits and 16-bit products for the rest | 7.9 | 10.4 |

The first two rows are from another machine than the table above, and the second's variants also had other block sizes. The final kernel did not
reproduce 17.2. By these rates a step saves about 60 of 1,900 ms, which a whole run cannot resolve. AVX-512 kept its speed on an Intel Xeon.

| Failed | Alone | Under load |
|---|---|---|
| Karatsuba on 16-bit limbs, 10 instructions per 16 MAC instead of 12, up to 45 bits | 7 to 11, against 9 to 12 | 6.6 to 7.9, against 8.0 |
| Three 16-bit products for a small left operand | 14 to 17 | 10 to 12. It needs shallow blocks above 43 bits |
| float64 with two 16-bit cross terms for 37 bits | 11.0, against 12.7 | 8.5, against 7.9 |
| Prefetching the output tile | No change | 10.7, against 12.9 |
| Unrolling the float64 loop twice | 15.2, against 20.5 | 12.6, against 14.3 |

Wrong guess: that the 512 KiB block of `b`, which fills Zen 3's L2 cache, was the limit. Blocks of 128 columns changed nothing.
