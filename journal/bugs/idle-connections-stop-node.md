# Idle connections to the metrics port stopped a node

**Status.** Fixed.

**Found by.** The independent `access` test.

**Symptom.** With a limit of 128 open files, 200 idle connections made the helper exit with 75. An agent's port had the same effect.

**Cause.** Only the nodes' TLS listener kept descriptors in reserve.

**Fix.** A server's agent uses that listener, and the metrics server applies its rule.

**Test.** `tests/unit/cli/test_monitor.py::test_metrics_client_is_dropped_close_to_the_limit_on_open_files` and
`tests/unit/agent/test_certificates.py::test_client_is_dropped_close_to_the_limit_on_open_files`.
