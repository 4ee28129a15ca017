# An upgrade discarded the parity that a missing record needed

**Status.** Fixed. No release had it.

**Found by.** An independent test of the [three syndromes](corrupt-record-and-lost-disk.md), on real processes.

**Symptom.** A chain of 0.3.0 lacked the row of record 511, and the other server's disk was empty. The first start after the upgrade halted with `Neither server has an intact copy of record 511`.

**Cause.** A server computes a block's parity again if it has only one syndrome per stripe. A corrupt record or a gap raises an error, which keeps the old parity.
Missing rows at the end of the block raise none, so the new parity omitted them and replaced the one that covered them.

**Fix.** Parity is never replaced by one that covers fewer records.

**Test.** `tests/unit/commit/test_long_chain.py::test_parity_of_release_0_3_0_is_kept_if_the_last_record_of_a_block_is_missing`.
