# A fetch that a server's policy refused ended without a reason

**Status.** Fixed.

**Found by.** The independent test of the agents' fixes, before 0.4.0.

**Symptom.** A server had lowered `max_steps`. Every party approved the fetch, which ended at once, and `runs` only advised another one.

**Cause.** The run stays `finished`, and only a failed run quoted an outcome.

**Fix.** After a fetch, `reason` quotes the failure of a server or of the party itself.

**Test.** `tests/cluster/agents/test_spare_nodes.py::test_fetch_that_a_servers_policy_refuses_shows_the_refusal`.
