# A full disk left a partial line in events.jsonl

**Status.** Fixed.

**Found by.** The independent `history` test.

**Symptom.** The next event was appended to the partial line, and every reader skipped it.

**Cause.** A short write was not undone.

**Fix.** `append_json_lines` truncates the file to its earlier size.

**Cost.** None.

**Test.** `test_short_write_leaves_no_partial_event`.
