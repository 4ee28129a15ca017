# Overlapping writers published a truncated output

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** One of two `predict` commands with the same `--output` reported 1,500,000 scores for a file of about
42,000.

**Cause.** Both used the temporary name `.NAME.tmp`, so the first renamed the second's unfinished file.

**Fix.** A writer locks its temporary file, and takes the next name if one is locked. Random names were rejected,
because nothing would remove the file of a killed writer.

**Cost.** None measurable.

**Test.** `tests/unit/cli/test_durable_files.py::test_overlapping_writers_each_publish_a_whole_file`
