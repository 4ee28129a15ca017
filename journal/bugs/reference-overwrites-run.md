# `reference` replaced a run's released model

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With a run's or a silo's directory as `--output-dir`, the baseline became the model that `predict` read.

**Cause.** The output directory was not inspected.

**Fix.** `reference` and `export` refuse to write the model file of a directory that has a run's or a node's lock file.

**Cost.** Such a command needs another output directory.

**Test.** `tests/cluster/local_runs/test_api.py::test_no_command_replaces_the_model_of_a_run`
