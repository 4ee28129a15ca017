# A private run of 0.3.0 has no minimum per class

**Status.** Open for the minimum. The histogram is fixed.

**Found by.** A reading of the [release bound](../release-bound.md).

**Symptom.** After the upgrade, such a run releases its model for any number of fraud rows. Its validation also gave the [histogram](histogram-of-few-positive-rows.md) for any number.

**Cause.** Only the setup compares the counts, and that record is committed.

**Fix of the histogram.** Without the counts, a validation merges the histogram's bins. So the further validations of such a run have no curve. Their metrics are unchanged.

**Failed attempts** for the minimum:

| Attempt | Result |
|---|---|
| Compare the counts in setup version 6 too | The test passes and the stored runs resume, but nothing is compared, because their setup record has no result |
| Each bank compares its own rows, which hide its rows from any other bank | On the card transactions, the largest bank has 1,745 fraud rows of the 3,107 that the recommended job needs. So no bank could resume it without consent |
| Require every bank's consent | The same, for every stored private run. That consent allows far more than the run would show |
| Each bank requires its share of the minimum: with `n` of `N` training rows, of which the largest bank has `L`, `n / (N - L)` of it | 66bf1feb built this. It is sound, but it [refused safe runs and showed a bank's rate](own-share-refuses-safe-stored-runs.md), and was undone |

A comparison after the setup needs a further kind of record in a stored chain, which both servers, the replay, the verification and the audit must accept. It was not built.

**Test.** `tests/cluster/releases/test_class_minimums.py::test_stored_run_without_class_counts_has_no_histogram`. `test_stored_private_run_compares_its_class_counts` in the same file resumes a run of 0.3.0
with too few fraud rows, and is expected to fail.
