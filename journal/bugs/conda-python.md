# Every silo crashed on conda-forge's Python

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** Silos exited with an internal `AttributeError`, and `reference` used one process.

**Cause.** That Python is built against glibc 2.17, so it lacks `os.memfd_create` and
`socket.TCP_NOTSENT_LOWAT`, although the running system has both.

**Fix.** `create_memory_file` calls the C library's function if `os` lacks it, and the socket option has its
number from linux/tcp.h. A file in /dev/shm was rejected, because containers limit that to 64 MB.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_python_builds.py`.
