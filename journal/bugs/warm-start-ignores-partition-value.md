# A warm start from 0.1.0 read a partition's null column as null

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The new run trained another model than on the same values stored in the column.

**Cause.** The [fix for old models' scores](partition-name-changes-old-scores.md) tied the filling to the category
version, which a warm start inherits.

**Fix.** It follows the setup version.

**Cost.** None.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_only_a_new_run_fills_nulls_from_a_partition_name`
