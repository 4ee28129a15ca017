# A warm start identified rows by bank name and count alone

**Status.** Fixed for new runs by [the hashed holdout](../hashed-holdout.md). The rest describes 0.2.0.

**Status in 0.2.0.** Open for a run in which a bank leaves, returns or is renamed, and for files of earlier releases. Fixed otherwise.

**Found by.** A reading of the journal.

**Symptom.** A bank with reordered rows, a sliding window of equal length or a new name was validated on rows that the
file was trained on.

**Cause.** The model file held nothing that depends on the rows.

**Fix.** Each bank adds a polynomial hash of its inputs to the setup sum, which gives the hash of the whole table under
any cut. The servers keep 20 of its bits on shares, and the model file stores them. A warm start sums the same hash over
the earlier banks, and is refused before step 1 if it differs. Labels are left out, because they mature. A new name with
a departed bank's row count gets that bank's holdout, which is also valid for new rows.

**Failed attempt.** Once a bank has left, its term is missing and the sum cannot be compared. A prototype in `reference` stored 20
bits of each bank's hash, and passed the open test. But from that file and the bank's other cells, a search of 100,000 amounts found
one transaction's exact amount in 3 s. No other hash helps: any set of banks can leave, so a check that needs only the file and
the remaining tables lets each reader of the file test a guess of one bank's table.

**Not built.** A digest under the bank's identity key would not leak. Neither `reference` nor a new `local` run has that key, no
existing file has the digest, and the setup would have to release a value per bank. Refusing every such run would end the
documented way to continue after a bank leaves.

Trained rows under a new name with another row count were [a separate bug](merged-banks-validate-on-trained-rows.md).

**Cost.** The scan hashes each input once more if the job holds out rows, not timed. The banks learn 20 bits of a hash
of the whole table. A corrected input value is now refused too. A joining bank with a departed bank's row count changes
the digest.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_moved_rows_are_refused` and `test_identified_rows_keep_their_holdout`. The
open case is `test_reordered_rows_are_not_validated_on_after_another_bank_has_left`.
