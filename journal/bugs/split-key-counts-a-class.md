# The held-out count could be a bank's fraud count

**Status.** Fixed.

**Found by.** The independent `leads` test.

**Symptom.** With `split_key` on a weight column that follows the label, the servers' setup record held each bank's exact fraud count. A key that
spelled the label with a decomposed accent passed the job's check, and then read the label.

**Cause.** The job compared the key only with the label's name, and with another folding than the reader's. Any column that follows the label leaks
alike: a chargeback flag, or an ID that only fraud rows have.

**Fix.** The scan compares the file's columns that the names resolve to, and refuses the label and the weight. It also counts each class among the
held-out, the trained and the keyless rows, and refuses a split in which one class dominates a group ([the
thresholds](../strict-tables.md#a-key-that-follows-the-label)). A silo that then tries an earlier setup version would still have sent the count, so a
hello has it only under the current version, and a coordinator takes a stored run's counts from its setup record.

**Cost.** One `bincount` per batch. A table of a few cards can be refused by chance.

**Test.** `tests/unit/data/test_strict_tables.py::test_held_out_count_never_counts_a_class`,
`::test_key_is_neither_the_label_nor_the_weight_in_any_spelling` and `tests/unit/silo/test_held_out_count.py`.
