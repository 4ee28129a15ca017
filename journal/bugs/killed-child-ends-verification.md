# A killed child process ended a verifying bank with the final status 2

**Found by.** The independent `access` test.

**Symptom.** After SIGKILL of one child, the bank exited with the status of `failed`, and no supervisor restarted it.

**Cause.** The row pool's error was not marked as transient.

**Fix.** It is, unless the child crashed by itself. The bank exits with 75, and its restart continues from a snapshot.

**Cost.** None.

**Test.** `test_killed_child_ends_the_run_without_a_model`.
