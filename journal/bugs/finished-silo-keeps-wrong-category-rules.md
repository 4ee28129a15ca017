# A finished silo kept a model with wrong category rules

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** 6bd944d released the last step of a 2c5c32f run without the bank that had categories like `1.50`. Repeating the release
after the upgrade changed nothing: scores stayed off by up to 0.012, unlike those of an emptied silo. `verify` passed.

**Cause.** A finished silo presented its export's hash, so the orchestrator ended it without a replay. `verify` compared no category version.

**Fix.** A silo omits that hash if it has no `release.v1`, and its model has categorical columns and category version 2. It then
rebuilds the files from the log. If the model's category version is not the run's, `verify` reads the training tables with both, and
fails if they differ.

**Cost.** Every finished 6bd944d run with categorical columns is replayed once, if its nodes are started again. Without both
coordinators, the silo still exits with 0 and keeps its file. A replaced file with other rules remains as `model-before-rewind-STEP.safetensors`.

**Tests.** `tests/cluster/compatibility/test_stored_inputs.py::test_finished_silo_rebuilds_a_model_with_wrong_category_rules` and
`test_verify_refuses_a_model_with_wrong_category_rules`.
