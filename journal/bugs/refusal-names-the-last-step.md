# A refused early release named the job's last step

**Found by.** An independent test, with `release_step = 42` in a private job of 100,000 steps and too few rows.

**Symptom.** The error was about `a model of 100,000 step(s)`.

**Cause.** The nodes check the job's last step before the release step.

**Fix.** If both are below the minimums, `check_job_minimums` names the release step. The same runs are refused, with the same exit status.

**Test.** `tests/cluster/releases/test_refused_step.py`
