# A computation that held the GIL was retried forever

**Status.** Fixed for the retries. The first attempt is [still aborted](failover-exceeds-its-limits.md).

**Found by.** A review of the known issue about the GIL.

**Symptom.** A silo whose native code held the GIL for 8 s in each attempt lost its connections each time, and the
record never committed.

**Cause.** The heartbeat thread needs the GIL, and the peers' timeout was fixed at 6 s.

**Fix.** That thread measures how long it was starved while the event loop's thread used CPU time, which excludes a
stopped process. The greeting of each later connection has that duration, and the peer adds twice as much to its
timeout, up to 10 minutes. Avoiding the first abort needs heartbeats without the GIL. TLS records cannot be encrypted
ahead, so that would take a native TLS sender or a second process with its own connections.

A prototype of 56 lines added a native thread. After 3 s without the GIL, it encrypted and sent a heartbeat on each connection that
was between two frames, under a mutex around the native calls into OpenSSL. With it, the expected failure passed: a computation of 10 s
caused no abort. With 32 MiB queued on one connection and a computation of 20 s, the attempt was aborted as before. A heartbeat cannot pass queued
ciphertext, and the queue is a Python object. A bank has such a queue whenever it uploads faster than its link, so a fix must move the whole
sender to C. The prototype was dropped: it adds a lock to every message and a second user of each TLS session, to save one retry on idle links.

**Cost.** A partition of such a process is detected later, until it restarts. The greeting has a new field.

**Test.** `tests/unit/net/test_busy_process.py::test_native_computation_in_every_attempt_is_not_retried_forever`
