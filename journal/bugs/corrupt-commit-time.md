# A corrupt `committed_at` crashed `log`

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After a flipped exponent bit, `audit` passed and `log` failed with an internal error.

**Cause.** The time is outside the hash, and only its type was checked.

**Fix.** `create_entry` refuses a time outside the years 1970 to 2242, from the disk or from the peer, so the record is
repaired. A flip that gives another possible time still only changes that displayed time; nothing is computed from it
but rates.

**Cost.** None.

**Test.** `tests/unit/commit/test_storage_faults.py::test_an_impossible_commit_time_is_repaired`
