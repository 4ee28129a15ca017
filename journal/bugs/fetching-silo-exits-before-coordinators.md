# An empty replica could not fetch a model that 0.3.0 had released below the new minimums

**Status.** Fixed.

**Found by.** The independent test of the agents' fixes, before 0.4.0.

**Symptom.** With a run that 0c1e8b0 had stored, replica 1 failed with `below the minimum of 250`, and the fetch ended.

**Cause.** A silo without a head that would refuse a new run exits after 10 s without a server. The coordinators had ended once replica 0 had reported, and their
agents start them again only after 20 s. The same timeout applies to a table that only an earlier release accepts.

**Fix.** `silo` has the coordinators' `--linger` option, and an agent passes one hour for a fetch. The agent stops the silo when the fetch ends.

**Test.** `tests/cluster/agents/test_fetch_without_consent.py::test_empty_silo_fetches_a_model_below_the_later_minimums`.
