# A damaged cache was not rebuilt after `chmod`

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After `chmod` on the data file, damage to the row cache ended the silo with status 2: "the file changed
while it was in use".

**Cause.** The rebuild compared the file's metadata, including ctime, with that from the silo's start.

**Fix.** The rebuild compares the digest of the values, and no metadata.

**Cost.** That of [the digest check](cache-built-from-other-file.md).

**Test.** `tests/unit/data/test_table.py::test_rebuild_accepts_equal_values_with_other_metadata`.
