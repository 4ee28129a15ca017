# A bank's catch-up stalled the coordinator under `defer`

**Status.** Fixed before the release.

**Found by.** The independent test of [compact plans](../compact-plans.md).

**Symptom.** With 60 banks in debt and batches of 16,384 rows, a replica that was 500 records behind cost the coordinator's event loop 620 ms per step, measured in one process on a busy machine.
A replica replays that much with a long `checkpoint_interval`, which large sparse tables have by default.

**Cause.** To compress an old record, the coordinator derived its plan. That needs the batch totals of `3 * max_deferred_steps` steps, and `BatchStream` keeps one range of them.
So the old and the current step evicted each other's range.

**Fix.** A record that is more than 32 behind the ledger is sent in full. The same measurement gives 4 ms.

**Test.** `tests/unit/net/test_plan_compression.py::test_a_catch_up_computes_no_batch_at_the_coordinator`.
