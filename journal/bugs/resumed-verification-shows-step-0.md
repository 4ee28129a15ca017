# A resumed verification's servers showed step 0

**Status.** Fixed.

**Found by.** The independent `operator` test, before 0.4.0.

**Symptom.** After a bank's restart in a verification, both servers' `committed_step` fell to 0 and then returned to the snapshot's step.
With three restarts, `progress.jsonl` had the steps 191, 0, 200, 251, 0, 300, 358, 0, 400. The verdict was correct.

**Cause.** A server publishes the step of each term. Every attempt repeats the setup's two sums, and a bank set its step only after them.

**Fix.** `Replay.run_attempt` sets the snapshot's step before the first sum.

**Test.** `test_deferred_run_passes_through_kills_without_reusing_a_stream`.
