# Different partitions were refused as copies

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** `Berlin (2)` beside `Berlin`, and equal amounts under two values, were refused.

**Cause.** Names and bytes were judged without the partition's value.

**Fix.** Files are compared within a partition and its numbered namesakes.

**Cost.** A copy under another value is read.

**Test.** `test_partitions_with_different_values_are_no_copies`.
