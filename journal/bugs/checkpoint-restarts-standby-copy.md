# A checkpoint made the last round of a standby's copy fail

**Status.** Fixed after 0c1e8b0.

**Found by.** `test_standby_with_slow_fsyncs_is_admitted`, after a further message had changed its schedule. It was not run on real processes.

**Symptom.** Commits waited 7.7 s for the last round, which then failed. The active coordinator ended its session as if a payload were corrupt, and the standby began to catch up again.

**Cause.** Every round pinned its payloads except the last. Commits wait during that round, but the pruning for its newest checkpoint does not.

**Fix.** The last round pins its payloads too, if it has new records.

**Test.** `tests/simulation/test_standby_copy.py::test_last_round_of_a_copy_keeps_the_payloads_that_a_checkpoint_replaces`.
