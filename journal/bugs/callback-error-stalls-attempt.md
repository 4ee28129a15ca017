# An exception in an event loop callback stalled the run

**Status.** Fixed.

**Found by.** The forced exceptions of the privacy tests, once those ran on several hosts.

**Symptom.** An attempt waited without limit.

**Cause.** The exception was only logged. The callback's message was lost, and no connection closed.

**Fix.** Such an exception ends the process with status 1, which a supervisor restarts.

**Cost.** None without an error.

**Test.**
`tests/unit/runtime/test_dropped_errors.py::test_errors_of_threads_are_logged_and_that_of_a_callback_also_ends_the_process`
