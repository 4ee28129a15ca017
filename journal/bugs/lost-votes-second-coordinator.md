# Banks that lost their votes elected a second coordinator

**Status.** Fixed before any release.

**Found by.** An independent reading of [the election](../standby-coordinators.md#the-argument), whose first step assumes that a bank remembers its vote.

**Symptom.** The link between a server's coordinators failed, and the banks elected the active one. Most banks then came back with empty or old
disks, and reached the standby first. They elected it in the same term. Both coordinators were alone, and one lacked confirmed records.
With two banks, the first one's disk is enough.

**Cause.** The loser of an election kept asking for votes, and a bank without a head voted for any candidate.

**Fix.** A coordinator that sees a majority for the other one, or for a later term, durably stops being a candidate. A bank without a head
votes only for a chain of at most the setup record.

**Cost.** If a majority depends on an emptied bank that cannot catch up, the takeover needs an operator.

**A second fix.** A coordinator that never saw the result could still be elected by banks that were all restored from before it. With that at one
server, it copied the missing records from the other server. At both servers, one current bank halted the run. With every bank restored, the two standbys
replaced 5 confirmed steps unnoticed, although no server had lost a disk.

A bank cannot tell a restored disk from a restart. Refusing every vote after a restart would stop a run in which one bank is down when a coordinator is lost.
So until it has applied a record, a bank also compares the candidate with the other server's active coordinator, which must itself need no votes. The helper confirms
a record first, so one record of difference is allowed. The other server can only withhold such a vote, and it can stop the run anyway. If it has no standby, there is no comparison and no fork.

The cost: if most banks restart while both servers lack a coordinator and neither has held its election, an operator must act.

**A third fix.** A replaced coordinator that resumed from a pause reported a stale record count until it noticed its lost link, for up to 1.5 s.
**Wrong guess:** that with every bank restored, this equals a restore of every party. Both servers still have every record on a disk, and a simulation replaced 5 confirmed steps without a halt.
A pause alone did not suffice, because the votes in the coordinator's sockets ended its term at once. It must also be isolated during the election.

A bank now accepts a count only from a coordinator that is alone, or from both coordinators, and takes the larger. An elected coordinator has closed its link to the paused one, so it reports
its own count or none. A lease was not chosen: it needs a clock that advances during a pause, and input that was buffered before the pause looks recent.

**Test.** `tests/simulation/test_standbys.py::test_banks_that_lose_their_votes_elect_no_second_coordinator`, `test_restored_banks_elect_no_coordinator_that_missed_the_election`
and `tests/simulation/test_elections.py`.
