# The integer loss on shares

The sections before "What the port changed" were measured at commit 05ad4cc, which was never released. Their paths refer to that commit.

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
the bytes between the servers from 9,117 to 7,933 per row, and selecting by the signs to 6,557.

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

## What the port changed

Release 0.2.0 [emulated float64 on shares](loss-on-shares.md), in 377 rounds. That code is deleted. Other jobs kept the machine busy during all of these measurements.

- **Stored runs.** The integer loss starts with setup version 6. A stored private run has the float64 integers, which the banks compute
  from their logits. The first plan was to treat it as a job that needs consent. But then a bank could not restart to fetch a finished run's model, and a
  data error, which makes a silo try the earlier versions, would have surfaced as a demand for consent. So `is_private` depends only on the job,
  and `check_logits` refuses the steps of such a run, at both coordinators and at the bank.
- **Stored private runs are not fused**, because a fused step stores other terms than the gradient.
- **Row weights** enter the factor that the bank already supplies. The slope of `mse` is now rounded with dither, so a small weight has no bias.
- **Each chunk is still answered** with an empty message, so jobs that are not streamed keep their bound on a worker's memory.
- **Validation** stays that of 0.2.0; see [private-validation.md](private-validation.md).

### Rates

`benchmarks/emulated_job.py` alternated between 0.2.0 and the port with [streaming](streaming.md), with the command of [performance.md](../docs/performance.md#the-loss-on-shares).
The load average was 50 to 65 on 32 cores, and every digest was right.

| Pair | 0.2.0, steps per minute | Port | Ratio | Processor seconds, 0.2.0 and port |
|---|---|---|---|---|
| 1 | 6.4 | 154 | 24 | 295, 63 |
| 2 | 14.6 | 92 | 6.3 | 241, 59 |
| 3 | Ended by the benchmark's timeout | 248 | | Port: 56 |
| 4 | 18.2 | 190 | 10.4 | 230, 59 |

The target is 12. The load decides these ratios, so they neither show nor refute it; that needs separate machines. The processor time includes the start-up.

`local` no longer counts the loss in its numbers of workers and executors. With 2 workers, that job made 333 steps per minute, and with 5 it made 296 and 282; another run with 2 timed out at 60 s, with its data generation.

### The deep model's distance

The cause is the rounding of the hidden activations to 2^-14 of the input's norm, which switches ReLUs. The table has the distance from float64 at step 100,
for 128-64-32-1 on 420,000 rows. The control is float64 with its initial weights rounded once.

| Change | No bins, seeds 7, 8, 9 | 7 bins, seeds 7, 8 |
|---|---|---|
| None | 1.7e-4, 2.2e-4, 1.7e-4 | 5.0e-4, 6.7e-4 |
| Dithered hidden gradients, which was the first guess | 1.7e-4, 2.2e-4, 1.7e-4 | |
| Two more bits in the weights | 1.7e-4, 2.2e-4, 1.7e-4 | |
| Two more bits in the activations | | 1.5e-4, 1.9e-4 |
| Control | 7.3e-5, 7.2e-5, 7.6e-5 | 1.5e-4, 1.4e-4 |

The two bits would meet the benchmark job's tolerance of 2e-4, barely. They were not taken, because they come out of the hidden activations' limit, which would fall from 512 to 128 times
the input's norm. On the card transactions, a model with five hidden layers reached 23 times after 3,000 steps, and each of its last layers multiplied that by 2 to 3.
A refused run is worse than a distance that costs no accuracy. Raising the limit as well needs a rounded norm check with more rounds, which was not tried.

### The margin of the metrics' bounds

The same rounding moved validation rows beyond the [margin](metric-bounds.md), and only their own bank saw it. The table has the largest logit error among 87,388 card
transactions, in units of the margin of a shallow job without bins, after 3,000 AdamW steps (8,000 with 48 bins).

| Server layers | Bins | Largest error | Old factor | Rows outside | New factor |
|---|---|---|---|---|---|
| 128-1 | 0 | 0.23 | 1 | 0 | 1 |
| 64-32-1 | 0 | 1.05 | 1 | 1 | 2 |
| 64-64-32-1 | 0 | 1.79 | 1 | 154 | 3 |
| 64-64-64-64-32-1 | 0 | 3.76 | 1 | 3,097 | 5 |
| 64-64-32-1 | 8 | 1.64 | 3 | 0 | 3 |
| 64-64-32-1, two seeds | 48 | 1.89, 2.00 | 6 | 0 | 6 |

The factor is now at least the number of hidden server layers. That also covers the 2.39 of [bins.md](bins.md). It is fitted, not proved, so each bank still checks its rows.

### The recommended job

It is that of [bins.md](bins.md), whose settings were chosen on the validation rows, without `validation.interval`. So it needs no consent. `duotrain reference` on 14 banks gave:

| Seed | Average precision, validation rows | Test rows |
|---|---|---|
| 1 | 0.9659 | 0.9688 |
| 2 | 0.9624 | 0.9685 |

No setting was changed after these runs, and the test rows were scored once.
