# Each path of a table left its prepared rows in the cache

**Status.** Fixed.

**Found by.** The independent `inputs` test.

**Symptom.** After three exports behind one link, the cache had 48 bytes per row in place of 16.

**Cause.** The files are named after the resolved path, and a rebuild removed only that name.

**Fix.** Opening a table removes the files of other paths from its cache directory, unless their lock is held.
`reference` removes the temporary cache that a killed process left in its output directory.

**Cost.** Two runs of an agent that alternate between two paths rebuild their rows.

**Test.** `tests/unit/data/test_strict_tables.py::test_cache_keeps_only_the_current_path_of_a_table`.
