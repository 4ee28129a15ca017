# A lack of descriptors gave a final exit status

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Under a low `ulimit -n`, nodes exited with 1 or 2 in place of 75, once with the advice to restore an intact
key.

**Cause.** SQLite and OpenSSL hide errno, and the entry point classified only errors that name a file.

**Fix.** Both failures are repeated with a plain system call, whose errno is classified. The entry point classifies
every exception, including a thread that cannot start.

**Cost.** None.

**Test.** `tests/unit/cli/test_process_environment.py::test_a_lack_of_descriptors_is_transient`
