# Banks could not repeat in turn their consent to a model of `--steps`

**Status.** Fixed. It was a gap in the fix in [consent-after-final-step.md](consent-after-final-step.md).

**Found by.** An independent test.

**Symptom.** A replica missed a consented second model of `--steps N`, and the helper lost its disk. The banks restarted their
silos with consent one after another, but the helper never sent the model.

**Cause.** Such a silo has no `finished.v1`, so its hello had no `export_hash`, and `FinishedConsents` did not count it.

**Fix.** A consenting hello also counts if its head is the chain's export and has no approved rewind. The newest hello of
each of the bank's replicas must still consent.

**Cost.** None.

**Test.** `tests/cluster/releases/test_rewound_releases.py::test_banks_can_repeat_in_turn_their_consent_to_an_intermediate_model`.
