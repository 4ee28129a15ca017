# A silo in mid-replay wrote a release with untrained silo layers

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A bank's model had the silo weights of step 0 and the server weights of step 30. Every node
exited with 0.

**Cause.** Its replay was interrupted after a skipped step's validation and before the checkpoint. The next
session subscribed from that validation. After a rewind the next record was an export, which did not check
the step of the weights.

**Fix.** As in [run-ahead-on-stale-weights.md](run-ahead-on-stale-weights.md): such a validation does not move the
position, and an export checks the weights' own step.

**Cost.** An interrupted replay receives those validations again.

**Test.** `tests/unit/silo/test_skipping_replay.py::test_export_never_uses_the_weights_of_another_step`
