# A restored winner discarded the last record of the other's backup

**Status.** Fixed.

**Found by.** [The last independent check](../last-independent-check.md) of 0.4.0, in the checker's scenario `rewinds`. O0 and O1 are the orchestrator's coordinators.

**Symptom.** All four coordinators were backed up while only O0 had record N, as pending. N was then confirmed, the banks later elected O1, and all four were restored.
The halt advised a rewind to N - 1, although O0's backup had N.

**Cause.** The banks' votes elected the restored O1. With equal confirmed chains, the elected one led the link, and its follower discarded the pending record.

**Fix.** With equal confirmed chains, a coordinator with a pending record outranks one that has none and has not been linked since its start. Every restore includes a start.

| Option, by reasoning | Why not |
|---|---|
| Any pending record outranks | A returning coordinator could then interrupt a running winner, which cannot have been restored |
| It outranks a winner that has resigned | The winner resigns only after it has reached the helper and the banks, and the link can form earlier |

**Test.** `tests/simulation/test_elections.py::test_restored_winner_keeps_the_pending_record_of_the_others_backup`. The aimed run on real processes now keeps the record too.
