# A corrupt old record and the loss of the other disk halted the run

**Status.** Fixed.

**Found by.** The design review of long chains.

**Symptom.** If both happened within one background pass, about 10 minutes, the servers halted until a backup had the
record. No step was lost silently.

**Cause.** An empty server copies every record and verifies each link, and the other server held the only second copy.

**Fix.** When it prunes, a server adds the pruned records to XOR parity in `metadata`: 16 stripes per 512 records, which
restore any 16 adjacent records, and so a whole page. A repair or copy uses it for a record that cannot be read. A chain
with a recorded gap was rejected, because `verify` and `audit` could never pass again. Restoring on every read was tried
first: no session ended, so the database stayed corrupt. Two lost records of one stripe
still needed the other server or a backup, until [a later fix](two-corrupt-records-of-one-stripe.md).

An independent test showed that a database under 1 MiB was still set aside for one corrupt page, because
SQLite's integrity check also ran when it was opened as damaged.

Start-up now adds parity that is corrupt or that an earlier release never wrote. The guess that this would slow down
restarts was wrong: after 200,000 steps, opening the database with the check of every parity row takes 10 to 60 ms, and
1.6 s once if all rows are missing. See `test_records_that_an_earlier_release_pruned_get_parity`.

**Cost.** About 4% more `chain.sqlite`, and one row of about 7 KB in each pruning's transaction.

**Test.**
`tests/unit/commit/test_storage_faults.py::test_training_survives_a_corrupt_old_record_and_the_loss_of_the_other_disk`, and
`tests/unit/commit/test_long_chain.py::test_parity_restores_adjacent_records_that_the_peer_lacks`
