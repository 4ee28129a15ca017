# `check` passed a run that could not resume

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The first upgrade step passed, and the servers then refused the bank's data. Against running old nodes, the step failed on a
healthy run.

**Cause.** `check` never compared the table digest that the silo had stored. The step lacked `--offline`.

**Fix.** `check` fails unless one setup version gives the stored digest. The step has `--offline` and names the cases that `check` cannot
detect.

**Cost.** `check` scans an earlier release's data once per version.
A silo stores the digest only with a released model, and 2c5c32f never did, so other runs are
compared [only by row count](upgrade-check-misses-staged-parts.md).

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_check_compares_the_data_with_that_of_the_stored_run`.
