# `status` said `finished` after a node had refused its `--steps`

**Status.** Fixed.

**Found by.** Not recorded. The test reproduces it.

**Symptom.** A finished coordinator was started with `--steps 9999` and exited with status 2. Its status stayed
`finished`. A worker's `--index` had the same effect.

**Cause.** Both were compared with the job or consortium before the status writer started.

**Fix.** They are compared afterwards, as [the metrics port](status-finished-after-failure.md) is opened.

**Cost.** Such a command now creates its state directory.

**Test.** `tests/unit/cli/test_process_environment.py::test_refused_option_replaces_the_status_of_a_finished_node`
