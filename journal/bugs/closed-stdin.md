# Closed standard input aborted every node

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With `<&-`, each node ended with SIGABRT, and a silo restarted its child 342 times in 40 s.

**Cause.** libuv received descriptor 0 and asserts against closing it. A silo counted only positive exit statuses as
crashes of a child.

**Fix.** The entry point opens the null device on closed standard descriptors. A silo now counts crashes as `local`
does, so every signal but SIGKILL, SIGTERM and SIGINT counts.

**Cost.** None.

**Test.** `tests/unit/cli/test_process_environment.py::test_exit_status_ignores_the_standard_streams` and
`test_a_child_that_always_aborts_is_not_restarted_forever`
