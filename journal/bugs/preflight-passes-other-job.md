# `check` passed a silo's state directory of another job

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The silo then refused it.

**Cause.** `check` read the head and ignored its job hash.

**Fix.** It compares the hash.

**Cost.** None.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_check_compares_the_data_with_that_of_the_stored_run`
