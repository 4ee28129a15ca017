# Copied parts, tables and validation files were trained on

**Status.** Fixed.

**Found by.** The independent `inputs` test.

**Symptom.** A validation file that copied a training file gave random labels a ROC AUC of 0.98 with a warning, or 0.81 without one. A link was a
third bank, and `channel=web (1)/` doubled its partition.

**Cause.** The profile only warned, no code compared two banks' files, and only a part's own name was checked for a copy's suffix.

**Fix.** Files with equal bytes are refused within a table and between the banks of one data directory, as are directories with a copy's name. A part
or a validation file of which 90% repeats other rows is refused, and so is a repeated range of 20 rows. A run that an earlier release began keeps its
rules.
Equal values in another format are refused too, [at any size](large-converted-copy.md).

**Cost.** Files are read only if their sizes are equal. A bank that repeats rows on purpose, in order, must use `data.weight`.

**Test.** `tests/unit/data/test_strict_tables.py::test_copied_partition_is_refused`, `::test_validation_file_of_training_rows_is_refused`,
`::test_copy_of_another_silos_table_is_refused` and `tests/unit/data/test_suspect_rows.py::test_stale_part_is_refused_except_in_a_stored_run`.
