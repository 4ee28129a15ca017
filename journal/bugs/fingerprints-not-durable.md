# A power loss removed seed fingerprints

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After a clean exit and an emulated power loss, all 618 fingerprints were gone, and `audit` passed.

**Cause.** The log was never fsynced.

**Fix.** A thread fsyncs it directly after each append, and the process waits for that at its exit. The step does not
wait, because a slow disk would then make a bank late. Most seeds are logged a step or two before their commit; a power
loss can still take one that was appended during the last fsync.

**Cost.** Up to one fsync per seed, outside the step's path.

**Test.** `tests/unit/audit/test_audit.py::test_a_fingerprint_becomes_durable_while_the_node_runs`
