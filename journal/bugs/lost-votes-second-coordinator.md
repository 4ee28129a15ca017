# Banks that lost their votes elected a second coordinator

**Status.** Fixed before any release, except for the case under "What remains".

**Found by.** An independent reading of [the election](../standby-coordinators.md#the-argument), whose first step assumes that a bank remembers its vote.

**Symptom.** The link between a server's coordinators failed, and the banks elected the active one. Most banks then came back with empty or old
disks, and reached the standby first. They elected it in the same term. Both coordinators were alone, and one lacked confirmed records.
With two banks, the first one's disk is enough.

**Cause.** The loser of an election kept asking for votes, and a bank without a head voted for any candidate.

**Fix.** A coordinator that sees a majority for the other one, or for a later term, durably stops being a candidate. A bank without a head
votes only for a chain of at most the setup record.

**Cost.** If a majority depends on an emptied bank that cannot catch up, the takeover needs an operator.

**What remains.** A coordinator that never saw the result can still be elected by a majority of banks that were all restored from before it,
if they reach it before the winner. A bank cannot tell a restored disk from a restart. Refusing to vote after every restart would stop a run
whose banks restart while one coordinator is lost. The elected coordinator copies the missing records from the other server, like a restored
one. So a fork needs this at both servers at once.

**Test.** `tests/simulation/test_standbys.py::test_banks_that_lose_their_votes_elect_no_second_coordinator`.
`test_restored_banks_elect_no_coordinator_that_missed_the_election` is expected to fail.
