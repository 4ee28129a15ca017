# `check` refused the data of a run that resumes

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** `check` failed on cells that only a new run refuses.

**Cause.** It always scanned with the newest setup version.

**Fix.** If the silo has a head, `check` tries the earlier versions as the silo does, and reports the newer version's
error as a warning.

**Cost.** Up to three scans of invalid data. With an empty state directory, the run still counts as new.

**Test.** `tests/cluster/compatibility/test_stored_inputs.py::test_data_that_a_new_run_refuses_passes_the_check_and_resumes`.
