# A coordinator with the longer chain became the standby

**Status.** Fixed before any release.

**Found by.** An independent reading of `coordinator/standby/failover.py`.

**Symptom.** An elected coordinator with an empty disk connected to its lagging replica, and sent its record count of 0. Before the answer arrived,
it copied the other server's chain and confirmed further steps. It still lost the comparison, so a coordinator without those records took over.

**Cause.** The comparison used the count from before the round trip, although a coordinator that is alone keeps committing.

**Fix.** The loser closes the connection instead of following if its count has changed, and the next connection compares again.

**Test.** `tests/simulation/test_standbys.py::test_coordinator_that_confirms_records_while_the_two_compare_their_chains_stays_active`.
