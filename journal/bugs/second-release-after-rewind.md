# After a rewind, banks got a second model without consent

**Status.** Fixed.

**Found by.** Three independent tests.

**Symptom.** After the release of step 20 and a rewind, `--steps 19` released another model. Their difference
was one step's gradient. A replayed release of step 0 even allowed further steps.

**Cause.** The coordinators read only their rewound chain. A silo refused only rows above the step in
`result.json`, checked no export, and lowered that step with each replayed export.

**Fix.** A silo stores the release in `release.v1` before it writes the model, and presents it to both
coordinators. All three apply one rule, `repeats_release`. A bank that is absent has not consented. A dealer
sends no material for an export before that check. A replay always delivers the chain's newest export, so an
emptied silo learns of it. Retraining needs the same first record, because after an all-zero rewind another
bank could change its data. Refusing all retraining was simpler, but a bank that lacks the model could then
never get it.

**Cost.** Two more durable file replacements per export. Without everyone's consent, a run that has released a
model cannot restart from an all-zero rewind. `SiloHello` has a new field.

**Test.** `tests/cluster/releases/test_second_release.py::test_rewind_allows_only_the_same_model`, and the other tests
of that file.
