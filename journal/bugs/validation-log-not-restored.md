# A finished silo did not restore a removed `validation.jsonl`

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The consortium's entries returned only if the model was removed too.

**Cause.** A silo with an intact final model subscribed to no records.

**Fix.** `release.v1` stores the number of validations. A silo with fewer entries omits `export_hash` from its hello, so
the servers replay them. Treating the log like the model was rejected, because a silo whose log was moved would then
wait forever for servers that have exited. It still exits after `--linger` without them.

**Cost.** Such a silo needs both coordinators, and stays while only the orchestrator runs.

**Test.** `tests/cluster/faults/test_combined_faults.py::test_finished_silo_restores_its_validation_log`, and
`test_finished_silo_restores_an_earlier_line_of_its_validation_log`
