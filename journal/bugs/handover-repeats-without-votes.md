# After a restart of every node, a handover got no votes and repeated without end

**Status.** Fixed. No release had it.

**Found by.** An independent test of standby coordinators, on real processes.

**Symptom.** Every node restarted, and most banks could not reach one server's active coordinator, as after a wrong firewall rule. It logged `hand_over` every 8 s, and training never resumed.

**Cause.** A [handover](unreachable-coordinator-stays-active.md) was an election. Those banks had heard neither this server's pair nor a [current](restarted-server-counts-for-replaced-coordinator.md) other server, so they could not vote.

**Fix.** The two coordinators can reach each other, so they need no votes. The active one accepts the next link at once, with `is_handing_over` in its state.
That flag only decides between two candidates with equal chains of which neither continued without the other.

**Cost.** One field in a link's first message. The same case resumed after 7.2 and 7.4 s.

**Test.** `tests/simulation/test_handover.py::test_handover_after_a_restart_of_every_node_needs_no_votes`, and a search in `test_election_model.py` in which each link hands over.
