# A standby with an earlier run's directory replaced the current chain

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` and `operator` tests.

**Symptom.** A job ran a second time with the same run ID or none, and only the standbys kept their directories. Their chains were longer, so they became active,
and the active coordinators moved the current run to `damaged/`.

**Cause.** The two coordinators chose their roles by length, and compared their chains only afterwards. The standby took every difference for a rewind.

**Fix.** They compare the chains before either leaves its term. Only a higher rewind count lets one discard its chain. Otherwise they form no link, and a coordinator
exits once the other is alone. A bank ignores the term of a coordinator with another setup record, and sends it no vote.

**Cost.** One more message when the two connect.

**Test.** `tests/simulation/test_stale_coordinators.py::test_standbys_with_an_earlier_runs_longer_chain_exit_and_keep_it`, and `tests/simulation/test_election_model.py`.
