# A private run of 0.3.0 has no minimum per class

**Status.** Fixed.

**Found by.** A reading of the [release bound](../release-bound.md).

**Symptom.** After the upgrade, such a run releases its model for any number of fraud rows. Its validation also gave the [histogram](histogram-of-few-positive-rows.md) for any number.

**Cause.** Only the setup compares the counts, and that record is committed.

**Fix.** Without the counts, a validation merges the histogram's bins. The minimum needs no sum, because the banks' row counts are public. With `N` training rows, of which the largest bank has `L`,
a bank with `n` rows requires `n / (N - L)` of the minimum among its own rows of each class. The banks beside any one have at least `N - L` rows, so if each has its share, they have the minimum.

**Cost.** The further validations of such a run have no curve. Their metrics are unchanged.

The share asks every bank for the same rate, so one bank with a low fraud rate can refuse a run that the setup would accept. That refusal shows the other parties that its rate is low. The recommended job passes:

| Data | Required rate | Lowest bank's rate | Accepted |
|---|---|---|---|
| Card transactions | 1.00% | 1.09% | With each of 100 random holdouts of 10% |
| The counts of `synth --profile private --fraud-rate 0.002`, scaled to 54 million rows | 0.036% | 0.059% | Yes |

It is weaker than the setup's comparison in two ways. A row's weight counts relative to the largest at its own bank. A bank that is absent from an early release does not check its share of that release's larger minimum.

**Failed attempts** for the minimum:

| Attempt | Result |
|---|---|
| Compare the counts in setup version 6 too | The test passes and the stored runs resume, but nothing is compared, because their setup record has no result |
| Each bank compares its own rows, which hide its rows from any other bank | On the card transactions, the largest bank has 1,745 fraud rows of the 3,107 that the recommended job needs. So no bank could resume it without consent |
| Require every bank's consent | The same, for every stored private run. That consent allows far more than the run would show |

A comparison after the setup needs a further kind of record in a stored chain, which both servers, the replay, the verification and the audit must accept. It was not built.

**Test.** `tests/cluster/releases/test_class_minimums.py::test_stored_run_without_class_counts_has_no_histogram`, `test_stored_private_run_compares_its_class_counts` in the same file, and
`tests/unit/training/test_own_class_counts.py`. The second was a unit test that asked for words in the setup record, which the first failed attempt satisfied. It now resumes a run of 0.3.0 and expects the refusal.
