# A second copy of a standby was not refused

**Status.** Fixed after 0c1e8b0, except for one open case.

**Found by.** The independent `standby` test.

**Symptom.** Two copies of replica 1 evicted each other several times per second, and neither could take over.

**Cause.** Replica 0 took every new connection for a restart.

**Fix.** The hello has a random ID of its process. Another process is refused unless the current link ends within 1.5 s.

**Second fix.** A copy that connects while the first is cut off equals a replaced machine, so it is admitted. It then kept the first out, although the banks cannot reach a copy to vote for it.
When two processes compete, replica 0 now dials the standby's address and keeps the process that answers there. Refusing every process that does not answer
would also exclude a restarted standby behind a one-way firewall.

**Cost.** One connection per conflict. The copy shows `standby` until the first returns.

**Open.** [A further case](../standby-elsewhere.md): replica 0 is cut off together with a copy, and links with it while the banks elect the first standby. Both are then active, and the other server's chain keeps them from forking.
If the first standby then stops and the other server loses its disk, the halt advises a rewind: from step 551 to 284 on real processes. A restart with the first standby instead of the copy kept every record.
Replica 0 receives the same messages as when the first standby's disk is lost and its machine replaced, where that advice is right. Only a dial of the standby's address could tell the two apart,
and requiring it would withhold every rewind behind a one-way firewall. No code was tried. `test_second_copy_of_a_standby_confirms_no_loss_of_records_that_the_first_has` is expected to fail.

**Test.** `tests/simulation/test_standby_copy.py::test_second_copy_of_a_standby_is_refused` and `test_second_copy_of_a_standby_is_refused_while_the_first_is_cut_off`.
