# Another run's empty failure file stopped a healthy run

**Status.** Fixed. It came with the fix in [failed-check-lost-on-full-disk.md](failed-check-lost-on-full-disk.md).

**Found by.** An independent test.

**Symptom.** A run failed a range check while a bank's disk was full. A run of another job was restored in place, and ended
with "a range check failed, and its file is corrupt". A restart of the failed run also replaced the servers' true reason.

**Cause.** The empty `failed-check.v1` had no `RunId`, and counted as a failure at index 0.

**Fix.** The empty file's name has the record index and the `RunId`. It is ignored, removed and cleared like `failed-check.v1`.

**Cost.** A new file name, which earlier releases ignore.

**Test.** `tests/unit/runtime/test_failed_check_file.py`.
