# A run without validation rows forgot its end at a restart

**Status.** Fixed.

**Found by.** An independent test of releases and restores, on real processes.

**Symptom.** A job without validation rows had ended at its `release_step`. A restarted orchestrator waited 10 s longer before it exited. If that was the
job's last step, a restarted helper deleted `finished.v1` and stayed in `connecting`. Without `release_step`, it exited in 7 s.

**Cause.** A stored end without `may_reopen` counted as one of 0.2.0, but later releases omit that field when it is false. For an end of 0.2.0, `release_step` declares an omitted validation.

**Fix.** It declares that only for a run that 0.2.0 or an earlier release began.

**Rejected.** Always writing the field would leave the ends that 0.3.0 stored. The other conditions stay for every run: they hold only if a validation was omitted,
as after a failed range check, and a restart can then add it.

**Test.** `tests/cluster/validation/test_omitted_validation.py::test_release_step_of_a_job_without_validation_rows_stays_ended`
