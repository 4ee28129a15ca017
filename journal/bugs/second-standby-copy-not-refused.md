# A second copy of a standby was not refused

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` test.

**Symptom.** Two copies of replica 1 evicted each other several times per second, and neither could take over.

**Cause.** Replica 0 took every new connection for a restart.

**Fix.** The hello has a random ID of its process. Another process is refused unless the current link ends within 1.5 s.

**Second fix.** A copy that connects while the first is cut off equals a replaced machine, so it is admitted. It then kept the first out, although the banks cannot reach a copy to vote for it.
When two processes compete, replica 0 now dials the standby's address and keeps the process that answers there. Refusing every process that does not answer
would also exclude a restarted standby behind a one-way firewall.

**Cost.** One connection per conflict.

**Third symptom.** [A further case](../standby-elsewhere.md) and an independent test of it showed two worse results of that admission, because a link lets a replaced replica 0 continue without votes.

- The first standby takes over and stops, and the other server loses its disk. The halt advised a rewind from step 551 to 284.
- Both standbys take over and stop, the banks lose their disks, and each replica 0 starts with a copy. In two of two runs on real processes, training continued without a warning and replaced about 150 confirmed steps. Without the copies, it waited.

**Third fix.** Replica 1 repeats its hello once replica 0 or another party has connected to its process, and only then do the two link. Replica 0 dials the standby's address if that hello is late, and refuses the copy if another process answers.
Behind a one-way firewall, the banks' connections suffice. A dial by replica 1 itself was rejected, because a copy's own consortium file can name the copy's address. The second case then waited, and kept every record when the first standbys returned.

**Its cost.** One more message per link. A new standby process links after its first inbound connection, which replica 0 begins after 0.05 s.

**Limit.** A copy that takes the standby's address sends and receives the same messages as a machine that replaces a lost one, so no party can tell the two apart.

**Test.** `pytest tests/simulation/test_standby_copy.py -k second_cop`.
