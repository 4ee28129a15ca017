# Without a readable `status.json`, a bank adopted another bank's directory

**Found by.** The independent `result-fixes` test.

**Symptom.** After a power loss, two banks with swapped directories trained to the end.

**Cause.** Only the unsynced status showed that a node had trained in the directory.

**Fix.** The silo head and the chain show it too.

**Cost.** They are read only if the owner differs.

**Test.** `test_trained_directory_keeps_its_owner_without_a_status`.
