# A 20-digit listed value was an internal error

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `hash` accepted the job, and `local` ended with an internal `OverflowError`.

**Cause.** The cache key encoded `values` as MessagePack, whose integers have 64 bits.

**Fix.** The key holds the columns as JSON, and the job trains.

**Cost.** None.

**Test.** `tests/unit/data/test_unusual_cells.py::test_listed_integer_may_exceed_64_bits`.
