# A coordinator's restart time grows with the validation count

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After 1,500 validations, with 1 ms added to each fsync, training resumed after 4.6 to 5.8 s instead of 0.3
s.

**Cause.** A new process fsynced each validation's payload and its directory, one after another, before it counted the
file as durable.

**Fix.** The files' fsyncs run in 16 threads, and the directory's runs once, all before the first vote as before. On a
loaded machine, the same case took 1.6 s instead of 8.4 to 8.6 s. Without the added 1 ms, it took 1.4 to 1.6 s instead of
2.5 to 3.0 s.

The remaining fsyncs make a restored backup durable. One `syncfs` could replace them, but it would also wait for other
programs' writes. A log of each synced file's inode and ctime could tell a restore from a restart, but it would add a
stored format and make durability depend on timestamps. Neither was built at first.

**Second fix.** The second option, without a log: each pruning's transaction stores one XOR of hashes of the inode, size
and ctime that each old validation's file had at its fsync. A start that finds the same value skips those fsyncs. It
tests equality and never order, so a wrong clock only costs fsyncs, and so does a lost row. Moving the fsyncs after the
first vote was rejected, because it would reopen [restored-payloads-not-fsynced](restored-payloads-not-fsynced.md).
Restarting two ledgers after 1,500 validations, with 1 ms added to each fsync, took 20 fsyncs and 0.14 to 0.17 s instead
of 3,022 and 0.75 to 0.84 s (three runs each). Two tests had treated a plain restart as a restore, and now copy the files.

**Cost.** Up to 16 short-lived threads at a start with over 16 old validations.

**Test.** In `tests/unit/commit/test_storage_faults.py`: `test_old_validations_have_concurrent_fsyncs_and_one_directory_fsync`
and `test_failed_fsync_of_stored_payloads_is_raised_and_repeated`.
`tests/unit/commit/test_long_chain.py::test_restart_needs_no_fsync_per_old_validation` covers the second fix.
