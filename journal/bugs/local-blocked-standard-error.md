# `local` stopped supervising while its standard error was blocked

**Symptom.** With standard error on a full pipe, `local` did not finish, and SIGTERM did not stop it.

**Cause.** Only nodes queued their streams. The launcher prints progress in the loop that restarts nodes and checks for a stop request.

**Fix.** `local` and `demo` queue standard error. Standard output has the result, which must not be dropped, so it stays synchronous.
The queue is drained before the result is printed, to keep the order on a terminal.

**Test.** `test_local_supervises_its_nodes_while_its_standard_error_is_full`
