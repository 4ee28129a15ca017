# A warm start validated on trained rows after a merger

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Bank a appended the rows of bank c. The earlier run had trained on 320 of the 407 rows that the unchanged
bank b now held out.

**Cause.** An equal total of rows counted as the same table under another cut, whatever the order.

**Fix.** The [row fingerprint](warm-start-row-identity.md) now confirms that order. Counts alone cannot: a real change
of the cut can also move a bank and keep its count. For a file without a fingerprint, that ambiguous case is refused. So
is a merger under a new name.

**Cost.** That of the fingerprint.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_moved_rows_are_refused` and
`test_merger_is_refused_for_a_file_without_a_row_fingerprint`.
