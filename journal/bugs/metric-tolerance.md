# Binned metrics miss their tolerance on small holdouts and untrained models

**Status.** Open.

**Found by.** The independent `models` test, and the measurements of the validation metrics.

**Symptom.** With 8,000 rows of which 2% are positive, recall is off by up to 0.013 against a stated 0.003. At a logit
deviation of 0.05, average precision is off by up to 0.05, and early stopping can read it.

**Cause.** Rows in one bin count as tied, and one tied positive moves recall by 1 / positive_count.

**Fix.** None yet. Each estimator below was implemented and compared with scikit-learn on the test's generator: 200
holdouts of 8,000 rows. A holdout misses if average precision is off by more than 0.001, ROC AUC by more than 0.0001 or
recall by more than 0.003. The last column is the share of positive rows with a bin of their own at deviation 2, whose
logit and label every bank then sees.

| Attempt | Misses at deviation 2 | At 0.05 | Isolated positives |
|---|---|---|---|
| Today's bins | 41 | 200 | 21% |
| The expected value under a uniform order within each bin | 23 | 199 | 21% |
| The midpoint of the exact lower and upper bounds that the histogram gives | 24 | 200 | 21% |
| As many bins, uniform between the pooled minimum and maximum | 7 | 7 | 50% |
| The same from the pooled median, with one bin below it | 198 | 198 | 65% |
| As many bins, at the pooled quantiles | 0 | 0 | 100% |
| 8 times finer bins (an earlier trial) | 4 | 198 | |
| 64 times finer bins (an earlier trial), 8 MiB per bank and validation | 0 | 25 | Most |

- **Other estimators** still miss, and are wrong for scores that really tie.
- **Other bins** help only by isolating rows, which the threat model does not allow, and the range or the quantiles need a
  second pass. Quantile bins also missed on 13 of 20 holdouts of 200,000 rows, where today's missed on none.
- **Omitting a metric** whose bounds are more than twice the tolerance apart never reports a wrong value, but trained jobs
  lose their metrics. At deviation 2, average precision was absent on 130 of the 200 holdouts, ROC AUC on all, and recall on
  23. With 200,000 rows, the first two were absent on all 20, although their values were within the tolerance.
- **Finer bins on shares.** The [reduction on shares](validation-logits.md) could hide them from the banks, but its material
  grows with the bin count: 3.9 MB today, and so 250 MB at 64 times, which still misses. It was not built.
- **A sort on shares works, as a prototype.** A bitonic network of `is_positive` and `select` over the keys
  `2 * logit + label`, with 30 fraction bits, ran on a dealer and two servers in one process. For 8,192 rows it took 13 MB of
  material, 364 rounds and 0.6 s. The average precision of the opened order was within 1e-16 at both deviations. By the
  comparator count, a million rows need 3.8 GB and 840 rounds, for each class.

The sort is the fix left to try. It was not integrated, because it needs a sum whose size follows the validation row count
instead of the job, a sort that spans tasks and workers to bound their memory, ties and the metrics on shares, and a new
setup version, so that stored runs keep their early stopping. Exact metrics also tell a bank more about the order within a bin.

A bank's own metrics could be exact without shares, but its executors would have to keep every validation logit instead of
a summary of constant size. That was not built, and would leave the consortium's metrics as they are.

**Cost.** None.

**Test.** `tests/nn/test_metrics.py::test_metrics_of_a_small_holdout_are_within_the_tolerance`, expected to fail
