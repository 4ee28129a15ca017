# Standby replicas exhausted a coordinator's open files

**Status.** Fixed.

**Found by.** A review of the code.

**Symptom.** With 6 banks and the 57 open files that the check accepts, 42 standbys made the orchestrator exit with
status 75. It logged `internal StorageError`, asked for a bug report, and its status said `internal error (OSError)`.

**Cause.** The check counts one node per bank, because no file lists the replicas. The log and the status did not
classify the error as the exit status does.

**Fix.** A coordinator repeats the check for each further replica of a bank, and refuses it with the needed limit. That
alone failed: the refused replicas retry, and their handshakes exhausted the descriptors again. So every listener also
drops a client that would take one of the last 16. The same run then kept training. The log and the status name a lack
of a resource as such.

**Cost.** A standby beyond the limit does not follow the run. One `getrlimit` call per accepted connection.

**Test.** `tests/simulation/test_silo_admission.py::test_standby_is_refused_if_it_exceeds_the_limit_on_open_files`,
`tests/unit/net/test_reserved_files.py` and
`tests/unit/cli/test_process_environment.py::test_lack_of_a_resource_is_not_reported_as_an_internal_error`.
