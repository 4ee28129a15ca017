# A node whose state directory was removed exited with the final status 2

**Found by.** The independent `core` test.

**Symptom.** After the removal of a running coordinator's directory or its `payloads/`, it reported `Cannot access ... (No such file or directory)`, and systemd did not restart it. A restart resumed the run.

**Cause.** Only the database's own check marked a removal as transient.

**Fix.** Every node turns a missing entry under its state directory into status 75, in one place, whichever file it was writing.

**Cost.** None.

**Test.** `test_directory_that_is_removed_under_a_running_server_is_transient` in `tests/cluster/storage/test_disks.py`.
