# A release after a failed range check could not add the validation of files

**Status.** Fixed. No release had it with `release_step`.

**Found by.** An independent test of [the fix for stored ends](stored-end-read-as-0-2-0.md), on real processes.

**Symptom.** A job with only validation files was released after a failed range check, so without a validation. After `clear-failure`, a restart
exited with no attempt to validate. A job with `validation_fraction` made that attempt.

**Cause.** Only an absent bank set `may_reopen`. The conversion of 0.2.0's ends had covered a failed check, until that fix limited it to earlier runs.

**Fix.** An early release sets `may_reopen` if a failed check is stored and the job has validation rows.

**Rejected.** Doing so at the job's last step: the helper and the workers would store no end, and wait after a restart. With honest parties, that validation would fail again.

**Test.** `tests/cluster/validation/test_omitted_validation.py::test_validation_of_files_is_added_after_a_failed_check_is_cleared`
