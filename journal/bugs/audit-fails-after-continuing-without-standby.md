# `audit` failed a run whose standby had continued alone

**Found by.** The independent `operator` test, by following "Continue without a standby" and then the runbook's `audit state/*`.

**Symptom.** `FAILED agreement: state/north has 24 of 161 confirmed records`, for the directory of the coordinator that was stopped for good.
That directory holds the seeds of the earlier steps, so omitting it weakens the audit.

**Cause.** The audit recognizes a replaced coordinator by a longer chain at the other replica index. The former standby restarts without `--replica`,
so both directories had index 0.

**Fix.** A coordinator whose server has no standby keeps the index in its `owner.v1`. Ignoring the index in the audit was rejected, because earlier
evidence of a server would then hide that it has lost records since.

**Cost.** None. A directory that had already continued alone has lost its index, so its audit must still omit the stopped coordinator.

**Test.** `test_stopped_coordinator_passes_the_audit_after_its_standby_continued_alone`.
