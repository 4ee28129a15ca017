# Empty standbys and emptied banks restarted a run

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` test.

**Symptom.** The banks elected two new standbys, which trained from step 0. The intact coordinators then discarded their shorter chains.

**Cause.** A bank without a head voted for any chain of at most one record.

**Fix.** Such a bank votes only for an empty replica 0 that has never been linked, or after it has caught up. See the [election rules](../election-rules.md).

**Cost.** A new run cannot start with only the two standbys.

**Test.** `tests/simulation/test_stale_coordinators.py::test_emptied_banks_begin_no_second_run_with_new_standbys`, and `tests/simulation/test_election_model.py`.
