# The advised `--steps N` waited forever

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With a bank absent and `--steps` below the committed step, the run waited without an error.

**Cause.** A stop can leave one more step unconfirmed, which the restart commits. The orchestrator compared
`--steps` with its chain only after every bank had connected.

**Fix.** It compares them first, and the error names the committed step.

**Cost.** None.

**Test.**
`tests/cluster/releases/test_released_model.py::test_steps_below_the_committed_step_are_refused_without_an_absent_bank`
