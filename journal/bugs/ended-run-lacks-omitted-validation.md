# A repeated release does not add the omitted validation

**Status.** Fixed in 0.3.0; [release-step.md](../release-step.md) has the design, the tests and what remains. The rest describes 0.2.0.

**Status in 0.2.0.** Open.

**Found by.** An independent test.

**Symptom.** Step N was released without a bank. With every bank back and the same stop step, all nodes exit with 0, and `result.json`
still has no `validation`.

**Cause.** With `finished.v1`, the coordinators only serve the log, and plan no record.

**Failed attempt.** Each coordinator discarded a stored end whose export follows no validation. With every node up, that added the
validation. But a late silo, started with only the coordinators as the manual says, then waited with them for the workers, without a
timeout. A fix needs both coordinators to agree on reopening the run while finished silos and workers delay their exit. That is a new
protocol exchange, and was not built.

**Workaround.** Delete `finished.v1` at every node. Without every bank's consent, that adds no validation.

**Test.** `tests/cluster/validation/test_omitted_validation.py`. Its first test is expected to fail, and the second covers the workaround.
