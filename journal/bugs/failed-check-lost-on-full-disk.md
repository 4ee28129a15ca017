# A restart cleared a range check that had failed on a full disk

**Status.** Fixed.

**Found by.** The review of suppressed write errors for [a server's full disk](rewound-release-lost-on-full-disk.md).

**Symptom.** A party with a full disk had no `failed-check.v1` after a failure, and allowed steps after its restart. If the
bank and the honest server both lost it, a deviating server could test another guess.

**Cause.** `FailedCheckFile.record_failure` suppressed the write's error.

**Fix.** It then creates an empty file, which needs no data block and counts as a failure. If the file system refuses that
too, the other parties' files remain.

**Cost.** After a restart, the error says that the disk was full, and not which check failed.

**Test.** `tests/unit/runtime/test_failed_check_file.py`.
