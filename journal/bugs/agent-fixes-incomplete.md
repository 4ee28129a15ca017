# Gaps in the first fixes of the agents

**Status.** Fixed.

**Found by.** The independent `agent-fixes` test, before any release.

**Symptom.** A fetch skipped a missing model file and an omitted validation. Parties fixed different layouts for one run. A leaving bank's
failure blocked one server's slot, and a restarted agent did not resume that bank's run. A warm start that 0.3.0 had approved was related to
no other. `wait_for_runs` denied a run while the agent was down. A module's `no_grad` layer activated an untrained column.

**Cause.** Each fix covered its first trigger: `result.json` stood for the model, each machine chose its own layout, one endorsement
sufficed only for a cancellation, the start still demanded every bank in the file, old approvals lack `warm_start`, a stale list counted as
connected, and only `freeze_silo` counted as frozen.

**Fix.** Every bank starts its silo in a fetch, and the assignment states the layout ([decision](../agent-final-states.md)). One endorsement
suffices for a failure. A begun run starts from its own file. An old approval's starting model comes from its job. An unknown ID needs 40 s
of a running, connected agent. A module without an input gradient counts as frozen.

**Cost.** None.

**Test.** `tests/unit/agent`, and `test_column_stays_untrained_if_a_module_freezes_its_weights`.
