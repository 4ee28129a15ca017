# A rewind past an interrupted release leaves no model under `defer`

**Status.** Open, except for the message.

**Found by.** The independent `final` test.

**Symptom.** The servers of a private job were restored to the very step that an interrupted release had validated.
`--steps N` was refused without every bank's consent, with the advice to keep a model that no bank had.

**Cause.** A silo remembers the validation's hash, but not the step record before it. Under `defer`, equal step numbers
do not imply equal weights.

**Fix.** The error now names the validation and advises a new run. Allowing the release was not built: silos and
coordinators would both have to compare the last step record, through a repeated validation with another hash.

**Cost.** None.

**Test.** `tests/cluster/test_second_release.py::test_interrupted_release_is_repeated_after_a_rewind_to_its_step`,
expected to fail, and `test_refusal_after_an_interrupted_release_does_not_claim_a_model`
