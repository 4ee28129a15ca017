# After an unused rewind, the servers' own `audit` failed

**Found by.** The independent `result-fixes` test.

**Symptom.** Without a bank's newer evidence, both servers' directories "preceded the newest rewind", and `report` advised against the run.

**Cause.** The [earlier fix](unused-rewind-fails-audit.md) relied on a bank. A server had the rewind count only in its records, and this rewind added none.

**Fix.** A coordinator stores the count in `owner.v1` once it has synchronized with the other server under it, and its evidence states it. The count at its start
would not do: a coordinator with a discarded chain can start, but cannot synchronize. A finished server of 0.3.0 has the count in `status.json`.

**Cost.** One durable write per rewind.

**Test.** `test_chain_that_the_servers_have_synchronized_after_a_rewind_is_current`.
