# An orchestrator that was cut off deferred a healthy bank

**Status.** Fixed for the end of the partition. Open for its start.

**Found by.** The checker's `healthy_deferrals`, once in a [long run](../hundred-thousand-steps.md) under `defer`.

**Symptom.** After a cut of 1 s of the active orchestrator's host, one step deferred a bank that had no fault. The model was the replay's.

**Cause.** Every probe expired during the cut. The connections then recovered up to 0.13 s apart, and the orchestrator retried without the banks that had not yet answered.

**Fix.** If no silo has answered for 0.4 s, every silo has an open probe and a server process is down too, the probes do not age. They then get 1.2 s. The real run was not repeated.

**What remains.** With steps of 0.3 s, some probes expire before the others begin and before any server process counts as down. A deferred plan is then proposed into the partition.
A probe of all its banks before each deferred plan would prevent that, but adds a round trip to every deferral. That was not built.

**Test.** `tests/simulation/test_pauses.py::test_end_of_the_orchestrators_partition_makes_no_bank_late`. `test_start_of_the_orchestrators_partition_defers_no_bank` is expected to fail.
