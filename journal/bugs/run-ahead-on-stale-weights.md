# A silo in mid-replay ran a step on outdated weights

**Status.** Fixed.

**Found by.** Three independent tests.

**Symptom.** With a validation at step N and a checkpoint at N+1, a reconnecting silo computed step N+2 on
weights that were many steps old. If it was the only participant, or all were equally outdated, the wrong
model committed, every node exited with 0 and `audit` passed. Otherwise every node halted.

**Cause.** A replay that skips to a checkpoint first sends the skipped steps' validations. Each advanced
the follower's record but not its weights, and running ahead took that record's step for the weights' step.
The orchestrator compared the participants only with each other.

**Fix.** The weights carry their own step, which every use checks. A record that arrives out of order no
longer moves the follower's position, so the silo's reports and its next subscription are right too. As an
independent guard, a silo sends `Done` only after it has applied the committed parent, and after it has
compared that state's weights with those that its rows used. A mismatch fails the attempt, which is retried.
The outcome depends on no secret, because the silo has by then compared the masked early sum with the
record. That comparison had two gaps, both closed: a delayed validation discarded the early sum, and a skip
to a checkpoint omitted the step's record.

**Cost.** Each commit now follows one round trip to the silos after its parent's. A step that runs ahead
encodes and hashes the silo weights once more. Neither was measured.

**Test.** `tests/unit/silo/test_skipping_replay.py`, and for the guard
`tests/cluster/faults/test_stale_weights.py::test_step_on_stale_weights_is_retried`.
