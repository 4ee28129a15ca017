# A run overwrote its own warm-start file

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With the job's directory as `--run-dir`, the first release replaced the warm-start file. The run could then
neither resume nor be verified.

**Cause.** Nothing compared the two paths.

**Fix.** `local`, `reference`, `silo` and `check` refuse a warm-start file that resolves to a model file which they
would write.

**Cost.** None.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_run_does_not_replace_its_warm_start_file`.
