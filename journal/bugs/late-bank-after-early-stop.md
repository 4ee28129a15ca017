# A late bank got no model after early stopping

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The two coordinators alone never served a bank that had missed the export.

**Cause.** The orchestrator served a silo without the others only at the job's last step.

**Fix.** It also does so if the chain ends with an export and the job has early stopping, or `--steps` names
that step. No step commits before every bank has connected, as before.

**Cost.** None.

**Test.**
`tests/cluster/releases/test_released_model.py::test_coordinators_alone_serve_a_late_bank_after_early_stopping`
