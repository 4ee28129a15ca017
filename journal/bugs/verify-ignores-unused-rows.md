# `verify` passed inputs that were not the run's

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** It exited with 0 without a part of a validation table, and with a changed label in a row that no batch had
used.

**Cause.** It compared only the weights and the column statistics.

**Fix.** It also compares each silo's table digest with the setup record, using the silo's identity in the run
directory. `reference --replay` is unchanged: it takes only the plans from a log, and has no bank's key with which to
compare the digests.

**Cost.** None.

**Test.** `tests/unit/cli/test_stored_state.py::test_verify_fails_without_a_part_of_the_validation_data`, and
`test_verify_fails_for_a_changed_label_that_no_batch_has_used`
