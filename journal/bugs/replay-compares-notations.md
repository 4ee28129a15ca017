# A verification refused a converted file for its notation

**Status.** Fixed.

**Found by.** An independent test of the fixes for [code spellings](codes-of-two-banks-merge.md) and [key date formats](key-date-format-in-a-warm-start.md).

**Symptom.** After one bank had converted `0742` to an integer, or a warm start's `split_key` to a `DATE` column without a format, the run still resumed.
Both kinds of verification exited with the advice to start a new run.

**Cause.** A replay recomputes the setup sum from today's files, and repeated both comparisons. A run pins the files' values, not their spellings or formats.

**Fix.** A replay skips both. A conversion that changes a category or the holdout still changes the table's digest and the model.

**Cost.** A replay does not notice a deviating server that hid such a refusal or altered `key_format_hash`. Neither changes a score.

**Test.** `test_converted_file_without_its_leading_zeros_is_verified` and `test_warm_start_is_verified_with_a_converted_file_that_needs_no_key_format`.
