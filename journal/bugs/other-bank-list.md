# Nodes never compared their consortium files

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A bank with another bank list trained on another index's rows, and every node exited with 0 and a
wrong model. One worker with a longer list, or one coordinator with another worker count, ended the other
parties' nodes.

**Cause.** Each node numbers the banks and divides the shards by its own file. The greeting held only the job
hash.

**Fix.** The greeting holds the silo count, the worker count and a digest of all names and roles. Both sides
of every connection compare them, `check` included. Addresses and certificates are left out, so they can still
change. The refused node retries and does not exit: it cannot tell whether its own file or the peer's is
wrong.

**Cost.** About 100 bytes per greeting. A bank with an outdated worker count now logs a refusal and waits,
where it exited with 2.

**Test.** `tests/cluster/admission/test_shared_inputs.py::test_node_with_another_bank_list_is_refused` and
`test_coordinator_with_another_worker_count_is_refused`.
