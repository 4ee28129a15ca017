# A fetch ended before a bank's replica 0 had the model

**Status.** Fixed.

**Found by.** The independent test of the agents' fixes, before 0.4.0.

**Symptom.** Replica 0 had an empty disk and needed 15 s to start, and replica 1 had the model. After `submit --amend`, replica 0 still lacked it.

**Cause.** The coordinators end once one replica of each bank has the model. The servers' agents then waited only for replicas that had reported their start, which replica 0 never did.

**Fix.** In a fetch, replica 0 reports its start if another replica of its bank has reported. The bank's outcome is its end. A replica 0 whose agent is down still holds no slot.

**Test.** `tests/unit/agent/test_lost_machines.py::test_fetch_waits_for_replica_zero_if_it_is_connected`.
