# Fetching a lost model turned a finished run into a failed one

**Status.** Fixed.

**Found by.** The independent `agents` test.

**Symptom.** An amendment to fetch one bank's model restarted another bank's silo on a table that had grown, and the run became `failed`
everywhere. A bank that needed over 80 s to load its table got no model.

**Cause.** An amendment discarded all outcomes and started every node, and the coordinators lingered for 60 s.

**Fix.** Outcomes stay valid until the run table changes. A fetch cannot fail the run, and lasts until
every bank has reported, for at most an hour.

**Cost.** A fetch with a dead bank's agent holds a slot for an hour.

**Test.** `test_fetch_holds_a_slot_and_cannot_fail_the_run`, `test_final_state_never_changes_in_any_order_of_arrival`.
