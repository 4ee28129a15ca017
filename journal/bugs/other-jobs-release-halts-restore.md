# A restore in place kept another job's release, which halted the run

**Status.** Fixed for another job. Open for another run of the same job, where the error names the remedy.

**Found by.** The independent `upgrades` test.

**Symptom.** A private run's backup was copied over the directories of a finished run of another job. Every node exited
with "released before the rewind", and advised consent.

**Cause.** The backup had no `release.v1` or `result.json`, so the other run's remained. Neither named its job.

**Fix.** `release.v1` has the job hash, and a silo ignores another job's. It also ignores a `result.json` whose intact
model is of another job. Nothing is deleted, and a silo with the wrong job file still exits at `head.v1`.

Another run of the same job looks exactly like the chain before an all-zero rewind, whose release must count. That halt
stays, and so does the one for an earlier release's `release.v1`, which has no job hash. If the first records differ,
the error now advises restoring into an empty directory. The independent `approvals` test got the same halt from a job
that differs only in `model.warm_start`, which the comparison of `result.json` ignores.

**Cost.** `release.v1` has a new field.

**Test.** `tests/silo/test_release_store.py::test_release_counts_only_for_its_own_job`.
`tests/cluster/test_rewound_releases.py::test_restore_in_place_ignores_the_release_of_another_run_of_the_job` is expected
to fail.
