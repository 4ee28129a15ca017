# A merged bank was validated on trained rows

**Status.** Fixed for new runs by [the hashed holdout](../hashed-holdout.md). The rest describes 0.2.0.

**Status in 0.2.0.** Fixed. At an unchanged total row count, a false refusal and a holdout from 6bd944d are open.

**Found by.** An independent test.

**Symptom.** After a merger that dropped a row, 140 of 424 validation rows had been trained on. Unrelated banks were refused
if their row counts happened to suit a merger or a split.

**Cause.** A new name got a new holdout unless sums of row counts suggested that it had the rows of departed banks.

**Fix.** The comparison of sums is gone. Once any name of the warm-start chain is missing, a new name without a departed bank's row
count gets no held-out rows, and a warning. If a departed bank is also unpaired, that applies to every new name. The run trains on
all those rows, so the model file also removes the holdout of
each absent bank. A run in which no bank has a holdout is refused. Setup version 5 selects this, so stored runs keep their split.

An independent test then found that a new run inherited the holdout that an earlier release had drawn for a merged bank:
151 of 380 rows were trained ones. Such a file does not say who joined after whom, so `remove_unreliable_holdouts` keeps a holdout
only for banks that joined together with all departed ones. That also refuses an old chain in which a bank joined and left again.
The first version missed a merged bank's return, and 6bd944d's mergers with an unchanged total, which no fingerprint had confirmed.
If such a run moved rows and no name left, its file equals that of a first run, so another test's 234 of 378 trained rows
remain: `test_holdout_of_a_row_transfer_in_release_0_1_0_is_not_inherited` is expected to fail.

**Still open.** New banks that restore the earlier total and every other bank's offset count as the earlier table under another
cut, and the row fingerprint then refuses the run. The servers fix the batches before the fingerprint exists, and never learn it, so
the split cannot depend on it.

**Failed attempt.** Giving those names no holdout accepts that run. But the same table under another cut then gets other batches,
which fails `test_the_same_table_has_the_batches_of_a_first_run_under_any_cut`.

**Cost.** A bank with new rows that joins after a departure or a renaming needs a validation file to be validated, in later
runs too. Such a new run has another digest than before. Protocol 9 carries the setup version, and a silo of a run with setup
version 4 scans its files once more.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_merger_that_drops_a_row_is_not_validated_on_trained_rows` and the four tests after it, and
`tests/data/test_validation_split.py::test_returning_bank_has_no_held_out_rows_after_a_new_name_may_have_trained_on_them`. The open
case is `test_new_banks_may_have_as_many_rows_together_as_a_departed_bank`.
