# `status` from another container showed a running node as stopped

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** An operator could have copied a live state directory as a backup.

**Cause.** The process ID in `status.json` means nothing in another PID namespace.

**Fix.** `status` asks the kernel who holds the state directory's lock.

**Cost.** None.

**Test.** `tests/unit/cli/test_process_environment.py::test_status_does_not_depend_on_the_pid_namespace`
