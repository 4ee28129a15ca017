# A returning coordinator replaced its standby's final plan

**Status.** Fixed before any release had standbys.

**Found by.** Reading the ranking of two coordinators that meet, against the promise that a bank gets one sum per step.

**Symptom.** Under `defer`, both standbys took over, made the next step's plan final, and restarted before its commit. Their chains
equalled those of the returning coordinators, which won the tie and had never seen that plan. A retry without a late bank then gave the banks a second sum. No disk was lost.

**Cause.** A coordinator knew only in memory that it had continued without the other. The chains show that only after a commit.

**Fix.** `term.v1` records an election. Between equal chains, a candidate outranks a coordinator that was catching up, and an elected one outranks the other.
A takeover costs one more fsync. Ranking by the stored plan's step was rejected: the old coordinator can hold another plan of the same step, whose seeds never left.

**Test.** `tests/simulation/test_elections.py::test_returning_coordinators_keep_the_final_plan_of_the_first_step_after_a_takeover`. Both cases had two sums before the fix.
