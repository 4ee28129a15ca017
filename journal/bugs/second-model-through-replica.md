# A bank got a second model through another replica

**Status.** Fixed in 0.3.0; [release-step.md](../release-step.md) has the design, the tests and what remains. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed. Open if no replica that remembers the first model connects.

**Found by.** An independent test.

**Symptom.** The servers refused a replica that had a rewound model, and then served a second model to its bank's other
replica. They also committed a refused release after a restart in which only the spare replica connected. And a bank
whose model was from 6bd944d got a later one of another chain.

**Cause.** The gate read only the hellos of one session, and for a delivery only those of live connections. A model
without `release.v1` has only a step, and counted as logged under any later export.

**Fix.** Each coordinator stores the unlogged releases of each bank in `rewound-releases.v1`, before it checks the head.
It removes them when that bank presents the chain's newest export. A model with only a step needs an export of that step.

**Why it is sound.** A stored release has the effect of a connected replica that presents it, so it only adds refusals.
After the removal, the bank already has the chain's model, and the chain's export makes further rows need consent.

- An older or newer backup: each use compares the release with the current chain, so a logged one has no effect.
- An emptied server or one that deviates: the other has its own file, and a silo needs both servers' seeds.
- An emptied silo or a spare replica: the entry is the bank's.
- Another run's files: only a release with the chain's first record is stored or read. Any other lasts for the session,
  so emptying a wrong silo directory still ends its halt.

If both servers lose the file, or never get such a hello, no connected party has evidence of the first model. The
servers do not know a bank's replicas, so they cannot wait for all. The same holds in each new session for a release
before an all-zero rewind, or with only a step.

**Cost.** A new file. Emptying a silo no longer gives its bank a second model without consent.

**Test.** `tests/cluster/releases/test_rewound_releases.py::test_restarted_server_refuses_a_second_model_to_spare_replicas`,
`test_committed_second_model_is_refused_to_every_replica_of_a_bank` and
`test_later_export_does_not_account_for_a_model_without_a_release_file`.
`test_rollback_that_only_absent_nodes_remember_releases_no_second_model` is expected to fail.
