# A helper confirmed the pending record of a replaced orchestrator

**Status.** Fixed after 0c1e8b0.

**Found by.** A simulation of a lead from reading: a restored bank sends its stored vote before it has caught up.

**Symptom.** Both active coordinators were replaced while the orchestrator had a pending record. The helper later confirmed that record, although its successor had confirmed another
at that index, so the chain had a fork. It took one of these:

- The banks' stored votes elected the helper's restored or emptied first coordinator again.
- The helper's elected coordinator lost its disk, and linked with the replaced one. No bank had a fault.

**Cause.** An orchestrator that was neither linked nor elected accepted no client, but still dialed the helper and offered its pending record.
And a replaced helper that led a new link finished the commit of its old session.

**Fix.** Such an orchestrator opens no session. A leader that was not alone ends its session if its new pair is not [current](emptied-pair-vouches-for-stale-coordinator.md).
**Wrong guess:** that this suffices. The leader still copied the pending record to its standby as confirmed, so it now forgets that record too.

**The stored vote stays.** It repeats a vote that the bank did cast, and counts only at a coordinator that has not left that term. Withholding it would stop every restart of a run that has lost both standbys.
With backups at any moment and two restores of the banks, the model found no fork in 716,255 states. It has no pending records, which is why it missed this bug.
Stored votes elect a stale coordinator at both servers only if both are restored or emptied too, which is a restore of every running node.

**What remains.** By reading, an orchestrator that resumes from a pause can still dial before it notices its lost link. The fork then needs the helper's lost disk too, and halts the run with both chains kept.

**Cost.** An orchestrator that loses the helper during its own election dials up to 0.1 s later.

**Test.** `tests/simulation/test_stale_coordinators.py::test_stored_votes_of_restored_banks_replace_no_record` and `test_replaced_pair_confirms_no_pending_record_with_an_emptied_coordinator`.
