# An emptied server took a failed range check from a replica of an earlier run

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The helper lost its disk while such a replica connected. Every node exited with a range error that the run
never had.

**Cause.** The hello was compared with the setup record before the synchronization, so an empty chain counted as a new
run.

**Fix.** With an empty chain, the report stays in memory until the chains are equal, even if the replica disconnects. It
is checked before any attempt opens.

**Cost.** A server with an empty chain stores and acknowledges a failure only after the synchronization.

**Test.** `tests/simulation/test_stored_failure.py::test_emptied_server_takes_only_a_failure_of_its_run`
