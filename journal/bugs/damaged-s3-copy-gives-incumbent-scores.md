# A damaged S3 copy gave wrong incumbent scores

**Status.** Fixed.

**Found by.** The independent `input-fixes` test, from reading.

**Symptom.** After a restart, damage to that column went unnoticed.

**Cause.** No digest of the run covers it, and a begun run skipped the copy's checksums.

**Fix.** The column is read only from files that match them; otherwise the bank gets a warning and no incumbent metrics.

**Cost.** One more read of the copy, not timed.

**Test.** `test_damaged_copy_gives_no_incumbent_scores`.
