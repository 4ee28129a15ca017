# Straggler tests depended on the machine's load

**Status.** Fixed.

**Found by.** An independent review.

**Symptom.** The test of a long validation failed on one core. Others required that no bank be deferred, which a
descheduled bank rightly is. Whole nodes were tested only with five times the shipped minimum timeout.

**Cause.** They did not tell the fault under test from a delay that the machine caused.

**Fix.** In the validation test, a Ping's timeout counts only the CPU time that the peer uses, and no party may be named
between the first step and the export. The tests of server faults judge a bank by its answers, not by their delay. The
same faults, and pauses on either side of the shipped timeout, now also run on whole nodes in simulated time. The real
processes keep the raised timeout.

The first attempt weakened the tests. The validation test filtered by a step that stayed 0, and so asserted nothing. The
simulated faults had no bank that subscribes or reconnects later than the others, and caught 3 of 12 mutants.
`test_server_faults.py` adds such banks. It catches each mutant that the original tests were seen to catch:

| Mutant | Original test that caught it |
|---|---|
| Every new link counts as joining | Coordinator restart |
| The timeout for subscriptions starts at once | Late welcome |
| No grace period for a bank that lacks only connections | Worker outage |
| Such a bank stays joining | Worker outage |
| Such a bank answers 0.6 s late | Worker outage |
| A deadline on the step makes banks late | Paused server |

It also catches a missing or zero wait for subscriptions, no grace period after a server's return, and a stall that
counts as lateness. Four mutants pass both the original tests and these: the orchestrator's own pause counts, a stall
ignores an earlier outage, the helper's workers never count as down, and no replica counts as starting.

**Cost.** None. A bank with a remedy is still late after 0.08 s by design.

**Test.** `tests/cluster/slow_banks/test_stragglers.py::test_silo_in_a_long_validation_is_not_named`,
`tests/simulation/test_server_faults.py`,
`tests/simulation/test_failover.py::test_server_fault_defers_no_bank_with_the_default_timeouts` and
`test_bank_is_late_after_the_default_minimum_timeout`.
