# Binned metrics miss their tolerance on small holdouts and untrained models

**Status.** Open.

**Found by.** The independent `models` test, and the measurements of the validation metrics.

**Symptom.** With 8,000 rows of which 2% are positive, recall is off by up to 0.013 against a stated 0.003. At a logit
deviation of 0.05, average precision is off by up to 0.05, and early stopping can read it.

**Cause.** Rows in one bin count as tied, and one tied positive moves recall by 1 / positive_count.

**Fix.** None yet. Finer bins were tried on 200 holdouts. At deviation 2, today's bins missed 41 times, 8 times finer
ones 4 times, and 64 times finer ones never. At deviation 0.05 they missed 200, 198 and 25 times. So no width gives the
bound, and at 64 times (8 MiB per bank and validation) most rows have a bin of their own, which shows every bank each
row's logit and label. Interpolation is wrong for scores that really tie. Exact metrics need a ranking on shares. A
bank's own metrics could be exact without that.

The [reduction on shares](validation-logits.md) could hide finer bins from the banks, but its material grows with the bin
count: 3.9 MB today, and so 250 MB per validation at 64 times, which still missed the bound above. It was not built.

**Cost.** None.

**Test.** `tests/nn/test_metrics.py::test_metrics_of_a_small_holdout_are_within_the_tolerance`, expected to fail
