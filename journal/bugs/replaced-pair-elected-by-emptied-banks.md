# Banks that lost their disks elected two replaced coordinators

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` test.

**Symptom.** Both active coordinators were cut off together, and their standbys committed 30 steps and crashed. Emptied or restored banks then elected the old pair.
It committed other records, and the returning coordinators discarded theirs. Nothing halted, and `audit` passed.

**Cause.** A bank counted any received record as catching up, and the replaced pair still served a replay. A diverged chain was discarded by its length.

**Fix.** Under the new [election rules](../election-rules.md), a bank catches up only with a server whose two coordinators are linked. One that is neither linked nor elected accepts no client.

**Cost.** A bank that has restarted and reaches no such server has no vote, also if it has its disk.

**Test.** `tests/simulation/test_stale_coordinators.py::test_banks_that_lost_their_disks_elect_no_replaced_pair`, and `tests/simulation/test_election_model.py`.
