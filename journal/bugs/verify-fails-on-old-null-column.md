# `verify` failed on a healthy 2c5c32f run

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** The statistics of an all-null column differed.

**Cause.** Model format 1 stores a standard deviation of 1 for it, and the replay 1e300.

**Fix.** `verify` accepts that pair for setup version 1 only.

**Cost.** None.

**Test.**
`tests/cluster/compatibility/test_stored_inputs.py::test_verify_accepts_the_std_that_format_1_stores_for_a_null_column`.
