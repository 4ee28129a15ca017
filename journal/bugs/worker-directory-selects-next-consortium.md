# A worker's directory made `audit` use the next run's consortium file

**Found by.** The independent `result-fixes` test.

**Symptom.** A `signature` finding for the honest evidence of a bank that had left since.

**Cause.** A directory without a job hash accepted a consortium file with any `run.id`.

**Fix.** It takes the `run.id` of the other directories, or else of the evidence files.

**Cost.** None.

**Test.** `test_consortium_file_of_the_next_run_is_not_the_default`.
