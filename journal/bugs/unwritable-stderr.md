# Unwritable standard error gave exit status 120

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With `2>/dev/full`, finished nodes and final failures exited with 120, which supervisors restart.

**Cause.** CPython replaces the status if its last flush fails, and the error line's `print` was unguarded.

**Fix.** The entry point flushes first, and points standard error at the null device if that fails.

**Cost.** None.

**Test.** `tests/unit/cli/test_process_environment.py::test_exit_status_ignores_the_standard_streams`
