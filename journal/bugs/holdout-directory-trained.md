# A test or backup directory was trained on as a bank

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `DATA/test/bank-a.parquet/part-00000.parquet` became the silo `test`, with exit status 0.

**Cause.** Only each part file's stem was compared with the silo names, and no name was doubtful by itself.

**Fix.** Every component of a part's path is compared, with any number of suffixes removed. Numbers are exempt, because
banks `01` and `02` can have month directories. A new run also refuses a table named like `test` or `backup` beside
others, or like `bank-a_old` beside `bank-a`. An existing run keeps its names, since it cannot rename a silo. One table
with both `train/` and `test/` parts is documented input, and gets a warning.

**Cost.** A real bank named `test` needs another name in a new run.

**Test.** `tests/unit/data/test_directory_entries.py::test_held_out_rows_and_copies_are_not_a_silo`.
