# A bank's directory was skipped

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A directory with only `0000_part_00`, `transactions.jsonl` or `transactions.pqt` was left out, and `local`
exited with 0.

**Cause.** A directory counted as data only if one of its files matched a list of export names.

**Fix.** The rule is inverted: a directory is data unless each file is known not to be, or it is a run directory, a
state directory or a Python environment. `b.csv.asc` and `b.csv.done` are markers only if they are empty or `b.csv`
exists.

**Cost.** For a new run, a directory with files of an unknown type must be moved out of the data directory.

**Test.** `tests/unit/data/test_directory_entries.py::test_export_in_an_unknown_form_is_named`.
