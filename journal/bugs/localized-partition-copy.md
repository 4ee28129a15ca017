# A copied partition with a localized name was trained on

**Status.** Fixed.

**Found by.** A review of the fix for [copied tables](copied-rows-trained.md).

**Symptom.** The rows of `c=web - Kopie` counted beside those of `c=web`, with only a warning.

**Cause.** Parts with equal bytes were compared only within a partition, and a list of English suffixes decided which names denote one partition.

**Fix.** A partition whose name starts or ends with another's is compared with it, whatever the affix. Only equal bytes refuse it, so `c=web - shop` is still a value.

**Rejected by reasoning.** More suffixes in the list would never be complete. Comparing all partitions refuses a snapshot table whose rows did not change between two days.

**Cost.** None measured.

**Test.** `test_copied_partition_with_a_localized_name_is_refused` and `test_partition_that_extends_a_name_is_no_copy_without_equal_bytes`.
