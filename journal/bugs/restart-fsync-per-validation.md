# A coordinator's restart time grows with the validation count

**Status.** Open.

**Found by.** The independent `records` test.

**Symptom.** After 1,500 validations, with 1 ms added to each fsync, training resumed after 4.6 to 5.8 s instead of 0.3
s.

**Cause.** A new process fsyncs each validation's payload and its directory before it counts the file as durable.

**Fix.** None was built. Those fsyncs make a restored backup durable, and a server cannot tell a restore from a restart.
One `syncfs` could replace them, but it would also wait for other programs' writes.

**Cost.** None.

**Test.** `tests/commit/test_long_chain.py::test_restart_needs_no_fsync_per_old_validation`, expected to fail
