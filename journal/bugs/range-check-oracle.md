# One server read a bank's labels through the range checks

**Status.** Fixed. Passing checks still confirm guesses; see
[server-corrupts-model.md](server-corrupts-model.md).

**Found by.** A review of 6bd944d, with a patched server.

**Symptom.** A server recovered 40 of 40 labels at one attempt each, and activations within 0.004 at 7
attempts each. Without any retry it read one chosen bit in 300 of 300 steps. The digest stayed right, and no
honest party logged anything.

**Cause.** The coordinators exchanged their shares of the results. A server chose with errors in its other
shares what a bit meant, waited for its peer's share, and then aborted or answered with the negated share. A
bank's own failed check went only to the orchestrator, and a PyTorch module's exception was retried.

**Fix.** Two banks in rotation open the result and tell both coordinators, and more are asked after 60 ms.
Whoever learns of a failure stores it in `failed-check.v1`, presents it on every connection, and starts no
attempt with rows until `duotrain clear-failure`. An export still commits. A module's exception is a failed
check. Every coordinator and bank logs and counts its dropped attempts.
[range-check-results.md](../range-check-results.md) has the rejected options, and
[tampering-tests.md](../tampering-tests.md) the six ways in which the first version could still
hide a failure.

**Cost.** Eight small messages per step, and a bank's round trip before each commit, which `wait` overlaps
with the next step. The time was not measured. After any range error, training resumes only once every party
has cleared it, and a release before that has no new validation.

**Test.** `tests/cluster/tampering/test_hidden_failures.py`, `tests/cluster/tampering/test_failed_checks.py`,
`tests/unit/nn/test_silo_model.py::test_module_that_fails_for_some_values_fails_a_range_check`
