# Binned metrics miss their tolerance on small holdouts and untrained models

**Status.** The tolerance is replaced by [bounds and exact final metrics per bank](../metric-bounds.md). The text below describes release 0.2.0.

**Found by.** An independent test, and the measurements of the validation metrics.

**Symptom.** With 8,000 rows of which 2% are positive, recall is off by up to 0.013 against a stated 0.003. At a logit
deviation of 0.05, average precision is off by up to 0.05, and early stopping can read it: one test job stopped at step 3 instead of 12.

**Cause.** Rows in one bin count as tied, and one tied positive moves recall by 1 / positive_count.

**Fix.** A second sum in the same attempt (`nn/metrics/sub_bins.py`). The participants get the summed histograms before the commit. Each
derives the same 16,384 sub-bins per class from them: one per occupied bin, a quarter of the rest for the bin at the recall
threshold, and the others by the square root of each bin's possible error. The [reduction on shares](validation-logits.md) turns
the summed counts into three numerators per class, and the banks get only those. A bank's own metrics use the same code in
plaintext. Setup version 4 selects this, so stored runs keep their metrics and early stopping.

Holdouts that miss the tolerance against scikit-learn, before and after:

| Rows | Positive rows, about | Holdouts | At deviation 2 | At 0.05 | At 0.002 |
|---|---|---|---|---|---|
| 100 | 22% | 200 | 130, 0 | 200, 13 | 200, 47 |
| 500 | 13% | 200 | 70, 0 | 200, 1 | 200, 7 |
| 8,000 | 2% | 200 | 41, 0 | 200, 0 | 200, 0 |
| 200,000 | 2% | 20 | 0, 0 | 20, 0 | 20, 0 |
| 200,000 | 0.1% | 20 | 8, 0 | 20, 0 | 20, 0 |
| 2,000,000 | 0.2% | 3 | 0, 0 | 3, 0 | 3, 0 |

Of 500 holdouts with 8,000 rows, none missed at deviation 2 or 0.05, and 2 at 0.002.

**Still open.**

- **Private jobs.** No bank has a logit, so sub-bins would need a second pass on shares with a secret table. That was not built.
- **`defer`.** No silo may unmask a sum before its commit under that policy. A validation's retry has the same rows, so that
  promise could be limited to steps. `count_refined_classes` would then drop its condition.
- **More than 8 classes.** Each class needs at least 3.9 MB of material in one task.
- **Ties in a sub-bin.** With 100 rows, one tied pair moves ROC AUC by more than its tolerance.
- **Fixed-point logits.** In one untrained model, 1,227 of 8,000 rows had no active unit and so one logit, and five more rounded to it.
  ROC AUC was within 3e-6 of the exact value for the validation's logits, but 1.1e-4 from that for `predict`'s.

**Failed attempts.** Each estimator below was implemented and compared with scikit-learn on the test's generator: 200
holdouts of 8,000 rows. A holdout misses if average precision is off by more than 0.001, ROC AUC by more than 0.0001 or
recall by more than 0.003. The last column is the share of positive rows with a bin of their own at deviation 2, whose
logit and label every bank then sees.

| Attempt | Misses at deviation 2 | At 0.05 | Isolated positives |
|---|---|---|---|
| The fixed bins | 41 | 200 | 21% |
| The expected value under a uniform order within each bin | 23 | 199 | 21% |
| The midpoint of the exact lower and upper bounds that the histogram gives | 24 | 200 | 21% |
| As many bins, uniform between the pooled minimum and maximum | 7 | 7 | 50% |
| The same from the pooled median, with one bin below it | 198 | 198 | 65% |
| As many bins, at the pooled quantiles | 0 | 0 | 100% |
| 8 times finer bins (an earlier trial) | 4 | 198 | |
| 64 times finer bins (an earlier trial), 8 MiB per bank and validation | 0 | 25 | Most |

- **Other estimators** still miss, and are wrong for scores that really tie.
- **Other bins** help only by isolating rows, which the threat model does not allow, and the range or the quantiles need a
  second pass. Quantile bins also missed on 13 of 20 holdouts of 200,000 rows, where the fixed ones missed on none.
- **Omitting a metric** whose bounds are more than twice the tolerance apart never reports a wrong value, but trained jobs
  lose their metrics. At deviation 2, average precision was absent on 130 of the 200 holdouts, ROC AUC on all, and recall on
  23. With 200,000 rows, the first two were absent on all 20, although their values were within the tolerance.
- **Finer bins on shares.** The [reduction on shares](validation-logits.md) could hide them from the banks, but its material
  grows with the bin count: 3.9 MB today, and so 250 MB at 64 times, which still misses. It was not built.
- **A sort on shares works, as a prototype.** A bitonic network of `is_positive` and `select` over the keys
  `2 * logit + label`, with 30 fraction bits, ran on a dealer and two servers in one process. For 8,192 rows it took 13 MB of
  material, 364 rounds and 0.6 s. The average precision of the opened order was within 1e-16 at both deviations. By the
  comparator count, a million rows need 3.8 GB and 840 rounds, for each class.

The sort was not integrated, because it breaks the threat model. Its dealer knows the mask of every comparison, so that bank and one
server would read each other bank's validation logits and labels, row by row. A task that one bank deals for may take only sums.

**Bugs of this fix, found before its release.** [A blocked fsync](validation-blocked-by-fsync.md), [an unchecked summary](unchecked-early-summary.md)
and [a slow uplink](late-dealer-on-slow-uplink.md).

**Cost.** For one class: 7.8 MB of material, 8.6 MB from each server to the other, 28 rounds and one more round trip to the banks. Each
participant downloads 128 KiB more and uploads 256 KiB more. Dealing takes 10 ms of one core, and so does each server's part. With 4 or
8 classes the material is 31 MB. A bank keeps 8 bytes per validation row and class, and needs 35 ms per million of them.
A bank sees the histograms of an aborted validation, and the metrics tell it about the order within bins. One server together with the
dealer sees the summed sub-bin counts. A silo of a run with setup version 3 scans its files once more. A new run with early stopping
on a ranking metric can end at another step.

**Test.** `tests/unit/nn/test_metric_bounds.py`, `tests/unit/nn/test_sub_bins.py` and `tests/cluster/validation/test_ranking_metrics.py`.
