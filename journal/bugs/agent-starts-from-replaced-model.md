# A run started from another model than its digest

**Status.** Fixed.

**Found by.** The independent `agents` and `user` tests.

**Symptom.** The banks exported a newer model to a listed path while the run was pending, and the run trained from it. An evaluation's
output, which has the same digest, could also replace the trained file and fail the run.

**Cause.** The assessment checked a path, and the launch copied it later. The search took the first file with the digest.

**Fix.** The assessment keeps the file's SHA-256, and the launch copies only bytes with that hash, or has the run assessed again. An
evaluation's output is the last choice.

**Cost.** One hash of the file per start.

**Test.** `test_model_that_is_replaced_after_the_assessment_is_not_used`,
`test_warm_start_prefers_the_trained_file_to_an_evaluations_output`.
