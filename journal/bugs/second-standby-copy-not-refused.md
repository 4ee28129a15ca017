# A second copy of a standby was not refused

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` test.

**Symptom.** Two copies of replica 1 evicted each other several times per second, and neither could take over.

**Cause.** Replica 0 took every new connection for a restart.

**Fix.** The hello has a random ID of its process. Another process is refused unless the current link ends within 1.5 s.

**Second fix.** A copy that connects while the first is cut off equals a replaced machine, so it is admitted. It then kept the first out, although the banks cannot reach a copy to vote for it.
When two processes compete, replica 0 now dials the standby's address and keeps the process that answers there. Refusing every process that does not answer
would also exclude a restarted standby behind a one-way firewall.

**Cost.** One connection per conflict. The copy shows `standby` until the first returns.

**Test.** `tests/simulation/test_standby_copy.py::test_second_copy_of_a_standby_is_refused` and `test_second_copy_of_a_standby_is_refused_while_the_first_is_cut_off`.
