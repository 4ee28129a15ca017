# A restore in place kept another run's snapshot, and a wrong model committed

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A backup without snapshots was copied into a directory that had those of an earlier run. The bank trained
with that run's column statistics. Every node exited with 0, and `audit` passed.

**Cause.** Any snapshot before the head was accepted, with its setup sum. Only its successor's `parent_hash` could
contradict it, and a replay that skips to a checkpoint never sends that record. The checkpoint replaced the weights, so
their digests agreed.

**Fix.** A snapshot stores the hash of its setup record, and is discarded unless that equals the head's. One of an
abandoned fork of the same run has the right statistics. It halted the silo at every start, and is now removed with exit
status 75. `validation.jsonl` had the same gap: the servers now say whether they hold its newest entry, and otherwise
the silo replays the file. The model, `finished.v1`, the own metrics and the cache were already bound to a hash. Another
run's `failed-check.v1` has [its own fix](foreign-failed-check.md).

**Cost.** The first start after the upgrade replays from the newest checkpoint. The hello and `SessionConfig` each have
one more field.

**Test.** `tests/unit/silo/test_foreign_files.py::test_snapshot_of_another_run_is_discarded`,
`test_snapshot_of_an_abandoned_fork_is_discarded_at_its_successor`, and
`tests/cluster/storage/test_finished_run_damage.py::test_restore_in_place_drops_the_validations_of_another_run`
