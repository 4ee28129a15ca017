# An evaluation misses a partial overlap with the training rows

**Status.** Open.

**Found by.** The fix for [reordered rows](evaluation-of-reordered-rows.md).

**Symptom.** An evaluation on files of which half are training rows reports its metrics without a message.

**Cause.** The model file has only fingerprints of all rows together. Every bank has that file, so whatever recognizes a part of the rows also lets a bank test another's rows.

**Failed attempt.** A NumPy prototype added each row's hash as +1 or -1 to one of k counters, which the setup could sum on shares, and kept only the signs.
Two runs' signs correlate with their overlap. With random hashes, and the mean of 5 draws in standard deviations:

| Training rows | Evaluated rows | k | 10% overlap | 50% overlap | Trained rows that match their sign (chance is 50%) |
|---|---|---|---|---|---|
| 4,000 | 4,000 | 256 | 0.6 | 5.3 | 60% |
| 100,000 | 10,000 | 4,096 | 0.7 | 5.6 | 58% |
| 100,000 | 10,000 | 65,536 | 1.5 | 10.1 | 79% |
| 4,000,000 | 330,000 | 4,096 | 0.4 | 5.7 | 51% |
| 4,000,000 | 330,000 | 65,536 | 4.5 | 23.1 | 55% |

Every size that finds an overlap gives a new membership test, and none finds 10% reliably. The sketch also refuses new rows: two independent draws of 4,000,000 and 330,000 rows from
100,000 possible inputs gave 42 standard deviations at k = 4,096. A linear sum cannot discount such repeats.

**Not built.** A fix is not impossible. Each bank could keep a sample of its rows' hashes, and compare it as it compares a validation file. The sample must not reach other banks, so it is
a further file that every copy of a model, also an agent's, has to carry, or a field that each bank seals with its key. A moved row would still be missed, and without a transaction ID a
small overlap looks like [recurring payments](recurring-payments-refused.md).

**Test.** `test_evaluation_refuses_a_partial_overlap_with_the_trained_rows`, expected to fail.
