# A node that misses a halt stays in `connecting` (open)

**Found by.** The independent `operator` test, by starting every node at once after both servers had lost steps.

**Symptom.** The coordinators and banks exited with `The servers lack record`, and a worker kept running, in 2 of about 6 halts without standbys.
Once, with standbys, the orchestrator's two coordinators and a bank kept running too. No step commits, and nothing is lost.

**Cause.** A coordinator sends a halt only to the workers that are connected, and the orchestrator then waits only for silos. In the second case, the orchestrator
lost the link to its standby just as it announced the halt. It became active again without the halt, after the helper had exited.

**Fix.** None was tried. `WorkerPool` could repeat the halt as `SiloAdmission` does, and both coordinators could wait for their workers. That would not
reach a worker that starts later, so the [runbook](../../docs/recovery.md#otherwise-rewind) now says to stop any node that still runs.

**Test.** `test_worker_that_connects_during_a_halt_gets_its_reason` is expected to fail.
