# A validation's temporary file took all free space

**Found by.** The list of known issues, which names no finder.

**Symptom.** On a bank's nearly full disk, no other file could be written until the validation ended. The metrics were correct.

**Cause.** The scores fell back to memory only after a write had failed, and the partial block of that write stayed on the disk.

**Fix.** A block stays in memory if it would leave less than 256 MiB free. A failed write is truncated, which covers quotas that the free space does not show.

**Cost.** One `statvfs` per block of 4 MiB. On such a disk, up to 256 MiB more of the scores are in memory.

**Test.** `test_spool_leaves_free_space_on_a_nearly_full_disk` and `test_spool_leaves_min_free_bytes_to_other_files`.
