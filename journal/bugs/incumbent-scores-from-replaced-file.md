# The incumbent's metrics came from a file that was exported again

**Found by.** The independent `user` test.

**Symptom.** A bank's export replaced its data file during the run. The incumbent's ROC AUC was 0.52 instead of 0.89, with status 0.

**Cause.** The column was read by path after the run, and joined by position with the cached labels.

**Fix.** The silo reads the column at its start, from files with the signature that its scan saw, and maps the cached values. Nothing reads a data
file after that. [The decision](../end-of-run-outputs.md) has the options.

**Cost.** 8 bytes of cache per row. The pass over the column has moved from the end to the first start.

**Test.** `tests/unit/training/test_incumbent_scores.py`.
