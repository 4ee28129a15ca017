# The helper refused a final plan for the rest of the session

**Status.** Fixed before any release had final plans.

**Found by.** Reading, in the [independent test of top-ups](../top-ups.md#independent-test).

**Symptom.** A deferred step had a final plan. The helper and three of the five largest banks then lost their disks. The run waited until a coordinator restarted, and named a healthy bank.

**Cause.** The helper admits no deferred plan while those banks have not reported theirs, and the orchestrator may propose no other.

**Fix.** `Propose` says whether the plan is final. The helper then counts a connected bank without a report as one without plans, and still compares
all reported plans. Emptied banks report no plans after any reconnection too, so a lie gives an orchestrator something new only where a full disk has invalidated a bank's file.
The [bounds](../../docs/slow-banks.md#privacy-bounds) already need one surviving copy. Absent banks still block the plan.

**Test.** `tests/simulation/test_top_ups.py::test_helper_without_its_plans_accepts_a_final_plan_although_the_witnesses_lost_theirs`.
