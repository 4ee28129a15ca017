# A computing bank was declared late

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With a batch of 16,384 rows and large server layers, the largest bank was deferred without any fault.

**Cause.** All open chunks were dealt in one event loop iteration, during which the silo answered no ping.

**Fix.** Each computation of a chunk gets its own iteration. A `sleep(0)` per chunk is not enough, because all of them
resume together, so it is taken under a lock. One chunk that alone exceeds the timeout still makes its bank late.

**Cost.** A few more event loop iterations per chunk. Not measured.

**Test.** `tests/unit/silo/test_responsiveness.py`.
