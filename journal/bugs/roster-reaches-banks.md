# Banks saw whose table changed between two runs

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After one bank corrected a cell, the two runs' summed statistics gave its old and new value, and
the table digests named the bank.

**Cause.** Every bank receives the setup record. Its digests depended only on each bank's key and table.

**Fix.** The record stores each digest hashed with the setup's attempt ID. The servers accept either form, so
older runs resume.

**Cost.** None. The records of older runs keep their digests.

**Test.** `tests/cluster/privacy/test_bank_view.py::test_roster_does_not_show_whose_table_is_unchanged`

## A limit since the hashed holdout

The roster now has each bank's [held-out count](../hashed-holdout.md). Without `data.split_key`, an edited input gives its row
another hash, and so changes that count with probability `2f(1 - f)` for a `validation_fraction` of `f`. The count then names the
bank, although its table size is the same. A `split_key` whose cells stay the same avoids that, and so do validation files.
Every party derives the batches from the training row counts, so the count cannot simply be hidden.

**Test.** `tests/cluster/privacy/test_bank_view.py::test_held_out_count_depends_only_on_the_split_keys`.
