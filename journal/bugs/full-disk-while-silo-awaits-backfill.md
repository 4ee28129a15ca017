# A full disk ended a coordinator while a silo awaited the backfill

**Symptom.** In 1 of 100 simulated schedules with a slowed backfill, the orchestrator failed with `DiskFullError` instead of waiting for space.

**Cause.** Every waiter of a session receives the error that ends it. A silo with an old head waits for the backfill in its
connection's task, which expects only `SessionError`.

**Fix.** Each wait of a reader in `Ledger` raises `SessionError` instead. The session's owner still gets `DiskFullError`.

**Test.** `test_a_disk_fills_while_a_silo_awaits_the_copy`
