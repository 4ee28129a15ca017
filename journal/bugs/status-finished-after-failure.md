# `status` said `finished` for a node that had failed

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A resumed node that failed on a busy `--metrics` port kept its earlier status.

**Cause.** The port was opened before the status writer started.

**Fix.** It is opened afterwards. A command that refuses its job, consortium or identity file never locks the state
directory, so the status stays that of the last node that ran there.

**Cost.** None.

**Test.** `tests/unit/cli/test_process_environment.py::test_a_busy_metrics_port_replaces_the_status_of_a_finished_node`
