# No node started below a directory with mode 0711

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Each node of a user other than root exited with "Permission denied" for its own state directory.

**Cause.** Every start opened the parent for an fsync.

**Fix.** Ancestors that the user cannot read and write are skipped.

**Cost.** None.

**Test.** `tests/unit/cli/test_ownership.py::test_a_node_starts_below_a_directory_that_it_cannot_read`
