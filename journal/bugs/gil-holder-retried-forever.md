# A computation that held the GIL was retried forever

**Status.** Fixed for the retries. The first attempt is [still aborted](failover-exceeds-its-limits.md).

**Found by.** A review of the known issue about the GIL.

**Symptom.** A silo whose native code held the GIL for 8 s in each attempt lost its connections each time, and the
record never committed.

**Cause.** The heartbeat thread needs the GIL, and the peers' timeout was fixed at 6 s.

**Fix.** That thread measures how long it was starved while the event loop's thread used CPU time, which excludes a
stopped process. The greeting of each later connection has that duration, and the peer adds twice as much to its
timeout, up to 10 minutes. Avoiding the first abort needs heartbeats without the GIL. TLS records cannot be encrypted
ahead, so that would take a native TLS sender or a second process with its own connections, which was not attempted.

**Cost.** A partition of such a process is detected later, until it restarts. The greeting has a new field.

**Test.** `tests/unit/net/test_busy_process.py::test_native_computation_in_every_attempt_is_not_retried_forever`
