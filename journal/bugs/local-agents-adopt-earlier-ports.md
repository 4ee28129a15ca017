# A restarted `local-agents` stalled a run at its next crash

**Status.** Fixed.

**Found by.** [The further cases of the agents' finds](../agents-elsewhere.md), before 0.4.0.

**Symptom.** `local-agents` and its agents were killed during a run, and started again. A silo that was then killed waited for both servers without end.

**Cause.** Each start chooses new ports. The agents adopted the running nodes, which kept the earlier ports, and gave a restarted node the new ones.

**Fix.** `local-agents` stops the runners that it finds, so the agents start all nodes again.

**Cost.** One restart of those nodes.

**Test.** `test_local_agents_stop_the_runners_that_have_the_earlier_ports`.
