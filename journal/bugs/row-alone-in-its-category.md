# The minimums miss rows that are nearly alone with their input and label

**Status.** Open.

**Found by.** A reading of the [release bound](../release-bound.md), and a measurement of a job with a copy of the fraud flag as an input.

**Symptom.** A category's weights are those of its rows alone. An input that nearly equals the label does the same to the rows in which it does not.
Jobs with 128 hidden units, 100,000 rows and exactly their minimum of fraud rows were trained in float64, with three optimizers and two lengths. Each cell is the largest membership AUC:

| The added input | Tested rows | 64 benchmark columns | Card transactions |
|---|---|---|---|
| Is random | All fraud rows | 0.61 | 0.52 |
| Equals the label | All fraud rows | 0.52 | 0.52 |
| Misses 10 fraud rows | Those 10 | 1.00 | 0.73 |
| Also marks 10 other rows | Those 10 | 1.00 | 0.73 |

So an exact copy shows less than no copy, and an inexact one shows its exceptions. With 10 rows, an AUC has a standard error of 0.09. The test needs the candidate row:
on the 64 columns, no exception had a cosine above 0.62 with a unit's change.

**Cause.** The minimums count whole classes.

**Failed attempt.** The same minimum for each input's rows would refuse the recommended job. On the card transactions, 9 of its 508 inputs vary in 1 to 249 rows, and 196 in 1 to 249 fraud rows.
Even a minimum of two would: one bin has a single row, and four have a single fraud row. No count of single inputs covers a rare combination of inputs either.
A bound for every row needs clipped gradients per row and noise, which changes every model, so it no longer equals central training.

**Second failed attempt.** A smaller minimum for each value of a raw column and each label, without the bins. On the card transactions, every category has at least 64 fraud rows beside its
largest holder's, so a minimum of 50 accepts the recommended job and refuses the copy of the flag. But the same exceptions leak without any rare value. These jobs had 64 benchmark columns and two more, 128 hidden units,
100,000 rows, their minimum of 2,591 fraud rows, and 3,000 AdamW steps. The flag misses 10 fraud rows, and the controls are unused fraud rows that it also misses.

| The two added inputs | Smallest nonzero count of a value and a label | Membership AUC of those 10 rows, three seeds |
|---|---|---|
| Two random bits | 1,283 | 0.57, 0.56, 0.50 |
| A random bit, and the flag | 10 | 1.00, 1.00, 1.00 |
| A random bit, and its exclusive or with the flag | 1,244 | 0.99, 1.00, 0.99 |
| A random bit, and a score of 8 times the flag plus normal noise | None, because the score is continuous | 1.00, 1.00, 1.00 |

Shuffling the second input within each label turns the third table into one like the first, and changes no statistic of a single column and the label. So every rule on such statistics treats a leaking and a harmless table alike.
The cause is not the rare value: once the model fits all other fraud rows, the exceptions give nearly all of the gradient. The rule was not adopted, because it also refuses any table with a rare category.

**Why no rule is complete.** The released model is a deterministic function of the rows. A bank that knows all rows but one can train both candidates and compare, whatever the counts are.
Only noise limits that, and the model must equal central training.

**Test.** `tests/unit/training/test_release_bound.py::test_row_that_is_alone_in_its_category_does_not_meet_the_class_minimum`, which is expected to fail.
