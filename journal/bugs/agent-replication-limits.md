# Replication stopped below its stated limits

**Status.** Fixed.

**Found by.** The independent `limits` and `assumptions` tests.

**Symptom.** A sweep of 16 MB never reached a bank at 4 Mbit/s. Agents refused each other at 800,000 statements. An emptied server counted
old submissions toward the hourly limit. A refused proxy login was repeated four times per second, and one party could store 25 GB at every
agent.

**Cause.** A whole line had 30 s, the inventory was one line, and the limits counted only statements.

**Fix.** Only 30 s without progress time out, the inventory has parts, and a party has 1 GiB. In its first hour, an agent does not count
replicated proposals from before its start. A proxy's refusal has the nodes' backoff.

**Cost.** In that hour, a member that backdates its submissions is bounded only by its bytes.

**Test.** `tests/unit/agent/test_replication.py`.
