# A rewind past an interrupted release leaves no model under `defer`

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The servers of a private job were restored to the very step that an interrupted release had validated.
`--steps N` was refused without every bank's consent, with the advice to keep a model that no bank had.

**Cause.** A silo remembers the validation's hash, but not the step record before it. Under `defer`, equal step numbers
do not imply equal weights.

**Fix.** The remembered validation also has `step_hash`, the hash of the step record whose weights it used. A silo that
skipped that record takes it from the checkpoint's parent. `repeats_release` allows a validation and an export of that
step if the chain's newest step record has that hash, and the error then advises `--steps N`.

**Why it is sound.** A step record's hash covers the server state and every earlier record, so equal hashes mean equal
weights. The new rule allows no step, and erases no memory.

- A restored backup, older or newer, and an emptied server: the newest step record is that one, or the rule does not
  apply. Another chain's record of the same step has another hash.
- One deviating server: the other compares its own confirmed chain, and each silo the records that it has applied. An
  uncommitted step in between raises the attempt's step, which must equal the remembered one.
- Replicas: the rule must hold for every release that any replica presents. An export, and a validation that was stored
  without `step_hash`, keep the earlier rule.
- The repeated validation has the same weights and pinned tables. Under `wait`, a rewind already allowed it.

**Cost.** `release.v1` and `SiloHello` have a new field. A rewind that also loses the step record still leaves no model
without consent, because retraining could give other weights.

**Test.** `tests/cluster/releases/test_second_release.py::test_interrupted_release_is_repeated_after_a_rewind_to_its_step`.
`test_another_record_of_the_validated_step_is_not_released` and
`test_refusal_after_an_interrupted_release_does_not_claim_a_model` cover the refusals.
