# `local` could publish an abandoned model of an upgraded replica

**Status.** Fixed.

**Found by.** A review of the earlier fixes.

**Symptom.** After a rewind, a replica's model from release 0.1.0 was accepted if it had the final step.

**Cause.** Without `release.v1`, the model was compared only with its `result.json`.

**Fix.** If the invocation committed a step, `local` takes only a replica whose `release.v1` names the chain's export.
Otherwise it already required the replica to finish.

**Cost.** None.

**Test.** `tests/cluster/releases/test_released_model.py::test_rewind_replaces_the_abandoned_model_and_validations`.
