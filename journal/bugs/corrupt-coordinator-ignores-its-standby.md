# A run halted for a corrupt record that a standby had

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `power` test.

**Symptom.** One bit flipped at the active orchestrator, and the helper lost its disk. Both exited with `Neither server has an intact copy`, beside an intact standby.

**Cause.** A repair asked only the other server.

**Fix.** Either end of the replica link answers requests for records and payloads. A synchronization asks the standby for whatever it or the other server lacks.
Ranking by damage was rejected: most damage is found only after the roles are chosen, and both coordinators can have some.

**Cost.** None without damage.

**Test.** `tests/simulation/test_standby_copy.py::test_intact_standby_repairs_its_coordinator_and_the_emptied_other_server`.
