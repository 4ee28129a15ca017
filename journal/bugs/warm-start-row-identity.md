# A warm start identified rows by bank name and count alone

**Status.** Open for a run in which a bank leaves, returns or is renamed, and for files of earlier releases. Fixed otherwise.

**Found by.** A reading of the journal.

**Symptom.** A bank with reordered rows, a sliding window of equal length or a new name was validated on rows that the
file was trained on.

**Cause.** The model file held nothing that depends on the rows.

**Fix.** Each bank adds a polynomial hash of its inputs to the setup sum, which gives the hash of the whole table under
any cut. The servers keep 20 of its bits on shares, and the model file stores them. A warm start sums the same hash over
the earlier banks, and is refused before step 1 if it differs. Labels are left out, because they mature. A new name with
a departed bank's row count gets that bank's holdout, which is also valid for new rows.

Once a bank has left, its term is missing and the sum cannot be compared. That needs a digest per bank. Unkeyed, it
shows every reader of the file whose table changed between two runs, and confirms a guessed table. Keyed with the bank's
identity, it cannot be checked by `reference` or by a new `local` run. Refusing would end the documented way to continue
after a bank leaves.

Trained rows under a new name with another row count were [a separate bug](merged-banks-validate-on-trained-rows.md).

**Cost.** The scan hashes each input once more if the job holds out rows, not timed. The banks learn 20 bits of a hash
of the whole table. A corrected input value is now refused too. A joining bank with a departed bank's row count changes
the digest.

**Test.** `tests/test_warm_start.py::test_moved_rows_are_refused` and `test_identified_rows_keep_their_holdout`. The
open case is `test_reordered_rows_are_not_validated_on_after_another_bank_has_left`.
