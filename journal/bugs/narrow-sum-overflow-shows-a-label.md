# With small batches, an overflow of the narrow sum showed the servers a fraud label

**Status.** Fixed for ordinary rows. An extreme outlier still overflowed, so narrow sums were [removed](overflow-reveals-fraud-row.md).

**Found by.** The independent test of narrow sums, which compared each bank's term with its share in the reference.

**Symptom.** With honest parties and default options, one fraud row exceeded a small bank's share of 48 bits. The servers learn which bank overflowed in which step,
and every batch's positions are public. So they learned that one of a few known rows, often a single one, was fraud. The table is for the main job's model and synthetic data with 0.2% fraud.

| Banks, batch, optimizer, steps | Margin at 48 bits | First overflow: step, the bank's rows | Width now |
|---|---|---|---|
| 14, 32, Adam, 2,000 | -0.2 bits | 1,412, 1 | 52 |
| 14, 256, SGD, 1,500 | -0.3 | 1,116, 11 | 52 |
| 14, 256, Adam, 1,500 | -0.5 | 1,116, 11 | 52 |
| 60, 256, Adam, 400 | -1.0 | 51, 2 | 54 |
| 60, 1,024, SGD, 300 | 0.2 | None | 52 |
| 60, 4,096, Adam, 200 | 2.1 | None | 50 |

All 11 terms that exceeded their share had a fraud row, although at most 3.5% of a run's terms had one. Adam changed the margin by at most 0.4 bits.

**Cause.** The width was measured at batches of 4,096 and 16,384. A gradient has one more fraction bit for each halving of the batch, down to 256, and a
bank's share halves with each doubling of the banks. A class weight that the gradient scale does not offset multiplies a fraud row's term too.

**Fix.** `choose_sum_bit_count` derives the width from those public values, so that each share holds an element of 64 times the loss's largest weight. That is
the margin of the two measured jobs, which keep 48 bits. Above 60 bits, the run has full words. Turning narrow sums off for small batches would be simpler,
but would lose the remaining gain, and the small jobs of the tests would no longer use them.

**Also.** The privacy tests widened every word of a narrow step whose high bits were 0, including a clip factor or a sketch with too short a mask. They
accepted narrow words with high bits too. `widen_words` now selects the narrow words by index, and refuses bits above the ring.
