# `runs` showed the step and the directory of a failed node

**Status.** Fixed.

**Found by.** The independent test of the agents' fixes, before 0.4.0.

**Symptom.** A coordinator failed, and the standby on its machine finished the run at step 2,313. `runs` at that server showed `finished` at step 51.

**Cause.** `state_dir`, and with it `committed_step`, was always that of the machine's first node.

**Fix.** It is that of the first node without a reported failure. A failed run keeps the first node, whose status has the cause.

**Test.** `tests/cluster/agents/test_spare_nodes.py::test_run_finishes_without_a_failed_node_of_a_server`.
