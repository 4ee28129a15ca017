# Banks that got no ping counted as silent

**Status.** Fixed. No release had it.

**Found by.** An independent test of the fix for [an isolated orchestrator](isolated-orchestrator-defers-a-bank.md), in the policy's simulation. It was not reproduced on real nodes.

**Symptom.** While a server process was down, a paused bank stopped being late and was planned again. With steps of 0.7 s, its pause cost 3 retries and a gap of 2.83 s,
against 1 retry and 1.95 s before that fix. A failover of all banks to their spares took 2.8 to 2.9 s instead of 1.96 s. Steps of 0.3 s or less were not affected.

**Cause.** The silence was measured from the newest Pong, but a silo sends one only after a Ping. In a long step, 0.4 s pass without a Ping, so the next round of probes counted as isolation at once.

**Fix.** The silence is measured from the first Ping after the newest Pong. All 60 simulated cases have their earlier gaps and retries again.

**Cost.** A real isolation is detected later, by the time until the next Ping. Of 96 simulated partitions, 7 instead of 6 caused a retry.

**Test.** `test_deferred_bank_stays_late_during_a_servers_outage` and `test_servers_outage_does_not_delay_the_failover_to_spares_that_answer` in `tests/simulation/test_pauses.py`.
