# A node that missed the end of the run does not exit

**Status.** Open. The wait is no longer silent.

**Found by.** A review of the journal and of the documented limits.

**Symptom.** A replica, worker or helper that returns after the other nodes have exited stays in
`connecting`. It was down for longer than `--rejoin-timeout`, or lost its disk. Its bank has the
model on another replica.

**Cause.** Its disk and the servers' silence are the same as in an outage, in which the run needs
it.

**Fix.** After 30 s in `connecting`, the status and each `waiting` event on standard error give the
remedy for a run that has ended. A timeout was rejected, as in ../run-end.md: with status 0 it would
remove a needed node in a long outage, and with status 75 the supervisor would start the same wait
again.

The timeout was then built and run in the simulation. Both cases of the expected failure passed. But when all other nodes were stopped
for 30 s at step 2 of 6, the spare replica and the worker each exited with status 0, so no supervisor would restart them. Without the timeout, both stayed.

No other rule exists. Take a run in which the node stops, the others finish and exit, and the node restarts. Take another that is equal until the node
stops, and in which the others stop at that moment too. The node has the same disk in both and receives nothing, so it acts the same.
The second run needs it if its bank's other replica or its server's other workers never return. A fix needs a party that outlives the run, as an agent does.

**Cost.** None.

**Test.** `tests/simulation/test_wait_status.py::test_node_that_missed_the_end_exits` is expected to
fail.
`tests/unit/runtime/test_overdue_status.py::test_node_that_may_have_missed_the_end_gives_the_remedy`
shows the message.
