# A killed node left an undocumented temporary file

**Status.** Fixed.

**Found by.** The promise checker's test, in one run.

**Symptom.** `.deferred-plans.v1.tmp` stayed in the helper's state directory.

**Cause.** Only the next write of the same file removed it.

**Fix.** A node removes such files when it starts.

**Cost.** None.

**Test.** `tests/unit/cli/test_durable_files.py::test_a_node_removes_the_temporary_file_of_a_killed_writer`
