# A fetch ended before a bank's replica 1 had the model

**Status.** Fixed.

**Found by.** The project's own expected failure.

**Symptom.** If replica 0 had the model, replica 1 still lacked it after `submit --amend`.

**Cause.** Three rules each took one replica for the bank. An empty machine started no silo after its party's outcome, replica 0 signed that outcome for the bank,
and the coordinators ended once one replica of each bank had the model.

**Fix.** A fetch starts an empty replica, which reports its start and its end. Neither its bank nor a server signs an outcome in between, unless the server has waited
for an hour. Coordinators that ended early are started again. A silo that has finished the fetch is not, so they then wait.

**Failed attempt.** With only the first two causes fixed, real agents still failed: the coordinators ended after 2 s, before replica 1 had connected.

**Cost.** The fetch then takes 20 s longer.

**Test.** `tests/unit/agent/test_lost_machines.py::test_fetch_starts_replica_one_after_replica_zero_has_reported`, `test_fetch_waits_for_every_replica`,
`tests/cluster/agents/test_spare_nodes.py::test_fetch_gives_replica_one_the_model`.
