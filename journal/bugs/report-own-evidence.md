# A party that was given twice appeared to reuse randomness

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `report RUN/bank --with all.json` listed each of the bank's seeds as repeated.

**Cause.** Sources were told apart by path only, so a directory and its evidence file were two nodes.

**Fix.** Evidence has a `directory_id`, a hash of the host name, path and inode. Evidence is dropped if other evidence
with that ID extends it. Merging on equal fingerprints alone was rejected, because it would hide two nodes with the same
random generator.

**Cost.** Evidence files have version 2. Version 1 is still read, but lacks the ID, so such a file is never merged.

**Test.** `tests/unit/cli/test_evidence.py::test_a_node_that_is_given_twice_counts_once`
