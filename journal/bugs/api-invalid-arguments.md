# The API hung or misbehaved on invalid arguments

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** `replica_count=0` waited forever, `steps=-1` trained all steps but the last, and a file in place of a
directory raised FileExistsError.

**Cause.** Only the command line's options had the bounds, and only its entry point translated OSError.

**Fix.** `LocalOptions` checks its counts, every function checks `steps`, and creating an output directory raises
StorageError.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_api.py::test_invalid_arguments_are_refused`
