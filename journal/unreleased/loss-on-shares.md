# The loss on shares

This entry describes commit 05ad4cc, which was never released. Its paths and links refer to that commit.

## Problem

With `model.silo = []`, a bank still got its rows' logits and computed the loss itself. From those logits the
largest of 14 banks tested other banks' fraud rows for membership with an AUC of up to 0.99. Each step also
waited for a round trip to every bank.

## Options

Both were run on the product's engines, for the server layers 512-128-1. The Fourier prototype ran 4,096 rows and
the other 256 (`benchmarks/row_tasks.py`), on a busy machine, so the times compare only roughly.

| | Loss at the bank (6bd944d) | Fourier series | Piecewise linear (chosen) |
|---|---|---|---|
| Integers | Float64 loss, dithered | The same | New |
| Rounds of a row task | 8, and a round trip to the bank | 17 | 12 |
| Of which the loss | | 10 | 7 |
| Bytes from the bank per row | 11,281 | 14,415 | 9,200 |
| Of which the loss | | 3,126 | 1,440 |
| Dealer's time per row | | 51 µs | 10 µs |
| A server's time per row | | 19 µs | 11 µs |
| Rows that need a fallback | | 7e-9 (128-1), 5e-6 (deep, `mse`) | None |
| Validation loss | | Needs new integers anyway | The same operation |

The Fourier series keeps the digests, but a row near a rounding boundary must fall back to revealing its logit, and
the margin is tested and not proved. At 5e-6, that is one row in 50 steps. The piecewise-linear function wins
on every other line, so new runs use it. A run's setup version selects the definition, so stored runs keep their digests.

## The definition

- `bce` and `focal` are one function of the margin, times a weight. The function has 2,048 knots over [-16, 16] with 24
  fraction bits, and the position has a resolution of 2^-14. Each knot is lowered by a twelfth of the second
  difference, which removes the chords' bias.
- A row's input is scaled to a fixed norm, so its output is the logit times a number `unit` that only the bank knows. The
  bank folds `unit`, the label, both weights and the dither into five words per row. No server learns the label or a weight.
- The gradient is dithered as before, so the many tiny gradients of legitimate rows add up without bias.
- For `bce` and `focal`, the bank checks the row limit for the worst logit, so that check costs no comparison. For `mse`
  it runs on shares, after the gradient has left, because only the commit waits for it.
- Softmax is no function of one word, so `cross_entropy` stays at the banks and needs their consent.

## Rounds and bytes

A comparison tree is cheap in bytes and costs rounds. With one word per row, bytes matter less: a table of 256 bits per
byte gives all leaves without a round, and a second table merges them in one. The knot is selected by an XOR-shared
one-hot vector of 256 bytes. An additive one would take 16 KB. The comparisons with ±16 run in the same rounds.

The hidden layer stays in the fused layers' narrow ring, and only the output is lifted to 64 bits. The narrow ring saves
bytes, not much time: a product at 43 bits took 0.50 ms against 0.56 ms with AVX-512, and 1.38 against 1.69 ms with AVX2.
The first version opened each hidden unit twice, for its sign and for its product. Opening the low bits once (324470a) cut
the bytes between the servers from 9,117 to 7,933 per row, and [selecting by the signs](../streaming.md#each-change-by-itself) to 6,557.

A deep model, 270-128-64-32-1, takes 38 rounds and 26.6 KB per row. Its last rounds are range checks, which the next step does not await.

## Accuracy

Relative L2 distance from float64 at seed 7, from `benchmarks/accuracy.py`. The tolerances are 2e-4 and 2e-3.

| Setting | 128-1, step 100 | Step 1,000 | 128-64-32-1, step 100 | Step 1,000 |
|---|---|---|---|---|
| 0.2% fraud | 8.3e-5 | 5.0e-4 | 5.8e-4 | 1.0e-3 |
| The same with the float64 loss at the bank | 8.3e-5 | | 5.9e-4 | 1.0e-3 |
| Outliers | 7.9e-5 | 3.0e-4 | 6.8e-4 | 1.3e-3 |
| 0.02% fraud | 9.1e-5 | 1.1e-4 | 7.2e-4 | 6.5e-4 |
| The same with `pos_weight` 1,000 | 1.6e-5 | 7.1e-4 | 1.5e-4 | 2.0e-3 |

The deep model misses the first tolerance. The new loss was the first suspect, but the float64 loss gives the same
distance, so the cause is the plan with truncations.
