# A coordinator that could not receive won the election

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `history` test.

**Symptom.** With all packets to the active coordinator dropped, the banks elected it. It never learned that, and the healthy standby gave up.

**Cause.** A bank spent its vote on one unsolicited message.

**Fix.** A bank answers every role. A coordinator asks for votes only once a majority has answered since it lost its link.

**Cost.** One round trip to the banks, which overlaps the standby's delay of 0.1 s. A coordinator that crashes just after its request still needs an operator,
as one does that crashes just after its election: [nobody can tell the two apart](../election-rules.md#what-remains).

**Test.** `tests/simulation/test_stale_coordinators.py::test_training_continues_without_a_coordinator_whose_links_work_one_way`, and `tests/simulation/test_election_model.py`.
