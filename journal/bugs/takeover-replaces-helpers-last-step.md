# A takeover can replace the last step that a restored helper has reported

**Status.** Open. 0c1e8b0 has it too.

**Found by.** The control run of [another bug](required-record-replaced-in-link.md), on real processes. O0 and O1 are the orchestrator's coordinators.

**Symptom.** O0 is lost between the helper's confirmation of a step and O1's copy. The banks elect O1, and both of the helper's coordinators are restored before O1 synchronizes with them.
O1 trains that step again, and O0 later discards its pending record. The helper's status and log had shown the step with another record hash. The banks' status had not shown it.
Without the restore, O1 copies the record.

**Cause.** The helper reports a step once both active coordinators have it. O1 gets it only afterwards.

**No rule of the election can prevent it.**

| | History A | History B |
|---|---|---|
| 1 | O0 stores record N. The helper confirms and reports it | O0 has yet to store record N |
| 2 | O0 is lost, and the helper is restored | The same |

O1, the banks and the helper have the same files in both, and B must continue without an operator.

**Options, neither built.** O1 could store each pending record before the helper gets it, which adds a round trip and an fsync to every commit.
Or the helper could report a step only once the orchestrator has confirmed it, which needs a further durable state of the helper's last record.

**Test.** `test_takeover_keeps_the_last_step_that_a_restored_helper_has_reported` is expected to fail.
