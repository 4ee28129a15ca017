# Child processes missed the upload limit

**Status.** Fixed.

**Found by.** The independent `connection-fixes` test.

**Symptom.** The rate was the limit times the process count.

**Cause.** Only the parent knew that a limit was set.

**Fix.** The flag is in the link's shared memory.

**Cost.** None.

**Test.** `test_child_process_has_the_limit_of_its_node`.
