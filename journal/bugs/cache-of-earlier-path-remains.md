# Each path of a table left its prepared rows in the cache

**Status.** Fixed.

**Found by.** The independent `inputs` test.

**Symptom.** After three exports behind one link, the cache had 48 bytes per row in place of 16.

**Cause.** The files are named after the resolved path, and a rebuild removed only that name.

**Fix.** Opening a table removes the files of other paths from its cache directory, unless their lock is held.
`reference` removes the temporary cache that a killed process left in its output directory.

That first fix made an agent's runs on two versions of an S3 table remove each other's files. A `.source` file now has the path of each S3 copy, whose files stay as
long as the copy does.

**Cost.** Two runs of an agent that alternate between two paths on a disk rebuild their rows. Each S3 copy that a run uses keeps its prepared rows.

**Test.** `tests/unit/data/test_strict_tables.py::test_cache_keeps_only_the_current_path_of_a_table`,
`tests/unit/data/test_object_store.py::test_runs_on_two_versions_of_a_table_keep_their_scans`.
