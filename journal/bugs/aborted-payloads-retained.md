# Aborted attempts kept their payloads

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Each abort left a whole server state in both coordinators' memory and on their disks: 620 MB in
place of 180 MB after 12 restarts of a bank, at 1 million parameters.

**Cause.** Staged payloads were bounded by count and age only. So was the cache of released payloads, and a
coordinator sent the stored shares to its workers without backpressure.

**Fix.** An attempt that closes before it has a record marks its payloads as abandoned, and the next staging
removes them. One that has a record keeps them until the count or age limit, because its commit may still be
running. The cache is bounded by bytes too, and stored shares wait for send capacity.

**Cost.** Silos that replay a very large model at different positions read more payloads from disk.

**Test.** `tests/unit/coordinator/test_bounded_memory.py`.
