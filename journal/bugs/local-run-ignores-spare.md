# `local` put aside the spare replicas of an unfinished run

**Found by.** The independent check of [the run table](../run-table.md).

**Symptom.** In a reused run directory, a run that lost everything except a spare started again without a halt. Separately,
restoring another run's orchestrator moved the current run's spares to `earlier-run-ID/`.

**Cause.** `result.json` told whether the run had finished, and it could be the previous run's. The orchestrator's ID decided
which spares were another run's, even if the other parties contradicted it.

**Fix.** The launcher stores the end in `RUN/finished.v1`, whose key covers the ID and the rewind count. It also counts early
stopping as an end. No spare moves while the servers and first replicas have different IDs.

**Test.** `tests/cluster/admission/test_other_runs.py::test_spare_replica_alone_keeps_an_unfinished_local_run_from_starting_again`,
`tests/cluster/admission/test_other_runs.py::test_backup_of_another_run_moves_no_spare_replica`
