# A second copy of a standby was not refused

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` test.

**Symptom.** Two copies of replica 1 evicted each other several times per second, and neither could take over.

**Cause.** Replica 0 took every new connection for a restart.

**Fix.** The hello has a random ID of its process. Another process is refused unless the current link ends within 1.5 s.

**Cost.** After a power loss, a restarted standby waits for its old link's timeout. A second copy that connects while the first is cut off is still admitted.

**Test.** `tests/simulation/test_standby_copy.py::test_second_copy_of_a_standby_is_refused`.
