# A node deleted other programs' temporary files

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** At start-up, any `.*.tmp` in the state directory was removed.

**Cause.** The pattern did not name the node's own files. It also missed a second writer's `.tmp.1`.

**Fix.** Only the temporary names of the documented state files are removed.

**Cost.** None.

**Test.** `tests/unit/cli/test_durable_files.py::test_a_node_keeps_the_temporary_files_of_other_programs`
