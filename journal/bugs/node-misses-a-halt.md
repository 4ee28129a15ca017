# A node that missed a halt stayed in `connecting`

**Found by.** The independent `operator` test, by starting every node at once after both servers had lost steps.

**Symptom.** The coordinators and banks exited with `The servers lack record`, and a worker kept running, in 2 of about 6 halts without standbys.
Once, with standbys, the orchestrator's two coordinators and a bank kept running too. No step commits, and nothing is lost.

**Cause.** A coordinator sent a halt only to the workers that were connected, and the orchestrator then waited only for silos. In the second case, the orchestrator
lost the link to its standby just as it announced the halt. It became active again without the halt, after the helper had exited.

**Fix.** Both coordinators repeat the halt to each worker that connects, and the helper to an orchestrator that connects. They wait up to 5 s for their workers, and then
for their standby. A halted coordinator opens no session, so it keeps its role and its clients if it loses its standby. It follows no successor, and so cannot end one.

**Cost.** A halt takes up to 5 s longer while a worker is down, and 5 s more while a standby is down.

**Limit.** A node that starts after its coordinators have exited has nobody to ask. That is the [open bug](node-misses-the-end.md) of a node that misses the end.

**Tests.** `tests/simulation/test_late_halts.py` and `test_worker_that_connects_during_a_halt_gets_its_reason`.
