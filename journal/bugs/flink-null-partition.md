# Flink's null partition was a category

**Status.** Fixed.

**Found by.** The independent test of clients and connectors.

**Symptom.** A table with `c=__DEFAULT_PARTITION__/` gave another model than the same rows with Hive's name for null, without a message.

**Cause.** Only `__HIVE_DEFAULT_PARTITION__` was null.

**Fix.** Both are null from setup version 7. An earlier run or model keeps the text.

**Test.** `test_null_partition_of_flink_is_null_except_for_an_earlier_model`.
