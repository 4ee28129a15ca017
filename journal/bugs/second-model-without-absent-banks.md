# After a rewind, a release without the banks that had the model gave them a second one

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** In a private job without consent, one bank missed the release of step N, through a full disk or its absence.
After a rewind to step M, `--steps M` released that model with only this bank connected. The others got it when they
returned, and held both models.

**Cause.** The coordinators knew a rewound release only from the hellos of present banks, and checked it only before an
attempt. A committed export went to every silo.

**Fix.** Two rules in each coordinator's `ReleaseGate`:

- If either server has a rewind approval or its copy, a private job's export waits for every bank's hello. This lasts for
  the run, because under `wait` the steps before a lost release may commit again.
- A committed validation or export that no step follows goes to a bank with a rewound release only if `repeats_release`
  holds or every bank has consented in this session. Otherwise that replica is stopped. This covers a late replica, a
  restored backup of another chain, and a rollback that no present party saw. A silo needs both servers' seeds, so one
  server that follows the protocol is enough.

Two cases remain, both after [a rollback that only absent nodes remember](rollback-hidden-by-absent-banks.md): the present
banks get the older model, and a bank that discards its own `release.v1` can fetch it too. No connected party then has
evidence of the first release. [They have a test](second-model-through-replica.md) that is expected to fail.

**Cost.** After a rewind, a bank that has left withholds a private job's model until both operators delete their
approvals. A replica that missed a second release with consent [needed every bank connected again](consent-after-final-step.md).

**Test.** `tests/cluster/releases/test_second_release.py::test_release_after_a_rewind_waits_for_the_only_bank_with_a_model` and
`test_bank_with_a_model_is_not_sent_one_that_committed_in_its_absence`
