# A restore in place kept another job's release, which halted the run

**Status.** Fixed in 0.3.0; [release-step.md](../release-step.md) has the design, the tests and what remains. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed for another job. Open for another run of the same job, where the error names the remedy.

**Found by.** An independent test.

**Symptom.** A private run's backup was copied over the directories of a finished run of another job. Every node exited
with "released before the rewind", and advised consent.

**Cause.** The backup had no `release.v1` or `result.json`, so the other run's remained. Neither named its job.

**Fix.** `release.v1` has the job hash, and a silo ignores another job's. It also ignores a `result.json` whose intact
model is of another job. Nothing is deleted, and a silo with the wrong job file still exits at `head.v1`.

Another run of the same job looks exactly like the chain before an all-zero rewind, whose release must count. That halt
stays, and so does the one for an earlier release's `release.v1`, which has no job hash. If the first records differ,
the error now advises restoring into an empty directory.

An independent test got the same halt from a job that differs only in having `model.warm_start`, which a model
file omits. A silo now also ignores a `result.json` that another job's `release.v1` describes. Two warm-start files give
the same job hash, so they count as runs of one job.

**Rejected.** Ignoring a release whose first record differs from that of `head.v1` would leak. Back up a run, rewind it to
all zeros, release a model, and restore the backup in place: the silos have the same files as after two runs, and the
next release is that run's second model. Under `wait`, two runs also have the same batches, so their models of steps 3
and 4 differ by one step's update. A mark at the rewind would miss a silo that was emptied before it.

**Cost.** `release.v1` has a new field.

**Test.** `tests/unit/silo/test_release_store.py::test_release_counts_only_for_its_own_job` and
`test_warm_start_ignores_the_result_of_the_job_without_one`.
`tests/cluster/releases/test_rewound_releases.py::test_restore_in_place_ignores_the_release_of_another_run_of_the_job` is expected
to fail. `test_backup_from_before_an_all_zero_rewind_releases_no_second_model` shows the halt that must stay.
