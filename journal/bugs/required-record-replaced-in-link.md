# An elected standby replaced the record that its votes required

**Status.** Fixed before its release.

**Found by.** An independent test of [the required record](restarted-banks-refuse-lagging-standby.md), on real processes. O0 and O1 are the orchestrator's coordinators.

**Symptom.** O0 was lost after the helper had reported a step, and restarted banks elected O1 with a `required_record_count`. The helper was restored before O1 copied the record, so O1 resigned.
O0 returned with the only copy as its pending record. O1 still led the new link, and another record replaced the reported one. It took one of these:

- O0 received the votes before the two linked, and stopped being a candidate.
- The lost coordinator was replica 1, so replica 0 won the tie.

**Cause.** O1 only gave up the flags of its election, which made the two ranks equal at best. The test had replica 0 return and link at once. The model has no pending records.

**Fix.** `ReplicaState.lacks_required_record` replaces that rule. If it is set, the other's pending record ranks right after the record count. Without a pending record, the election counts as usual.

**Cost.** None in a step.

**Tests.** Three of the four cases of `test_standby_that_lacks_a_record_waits_if_the_helper_is_restored_after_the_votes` fail without the fix.
`test_loser_leads_only_with_a_pending_record_that_the_winner_must_copy` has the ranks. On real processes, both triggers lost the record before the fix, and neither after it.
