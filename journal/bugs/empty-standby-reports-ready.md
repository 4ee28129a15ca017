# The standby of an emptied coordinator shows `standby` too early

**Found by.** The independent `election-fixes` test.

**Symptom.** Both coordinators of a server lost their disks. While the active one copied the other server's chain, the second showed `standby`, but did not take over when the first was killed. No step is lost.
In one run with 300,000 steps, training also waited about 20 s for the standby's copy.

**Cause.** `standby` means that it has the active coordinator's chain. The banks refuse their votes, because they have seen more records.

**Fix.** None yet. The standby would have to learn whether its coordinator has synchronized with the other server, which changes their protocol. The finder suggested admitting it only after that synchronization. That was not tried: a coordinator that is lost before it would leave no candidate.
Starting the other coordinator ends the wait.

**Cost.** None.

**Test.** `test_standby_of_a_coordinator_that_has_yet_to_copy_the_chain_is_not_reported_as_ready` is expected to fail.
