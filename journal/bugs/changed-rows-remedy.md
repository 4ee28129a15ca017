# The remedy of a refused warm start did not work

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** After a refusal for the row fingerprint, the same run directory refused the restored data too.

**Cause.** The fingerprint is a result of the setup record, which has pinned the job and the tables by then.

**Fix.** The error names the whole remedy: change the job or restore the rows, and start a new run. No step has been
trained, so nothing is lost. Discarding a committed setup record was not attempted.

**Cost.** The run directory cannot be reused.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_remedy_for_changed_rows_works`.
