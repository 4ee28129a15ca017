# A replay overwrote the newest model with older ones

**Status.** Fixed.

**Found by.** Four independent tests.

**Symptom.** A restarted silo's `model.safetensors` went back through older exports, and stayed there if the
silo was stopped. Its `committed_step` went backwards too.

**Cause.** The follower wrote every replayed export, and reported every replayed record's step.

**Fix.** The servers name their newest export when a session begins. The silo writes no older one, and leaves
that one alone if its files verify. It reports the step of its head. If an approved rewind does lead to a
lower step, the earlier file is kept as `model-before-rewind-STEP.safetensors`. Comparing with the silo's own
files was rejected, because they cannot tell a replay from a rewind.

**Cost.** `SessionConfig` has two new fields. A silo reads its model once per session.

**Test.**
`tests/cluster/releases/test_released_model.py::test_replay_takes_neither_the_model_nor_the_committed_step_back`
