# Restarted banks did not elect the standby of an orchestrator that was lost in a commit

**Status.** Fixed.

**Found by.** A review of the [election rules](../election-rules.md). O0 and O1 are the orchestrator's coordinators.

**Symptom.** Most banks restarted while O0 was lost between the helper's confirmation of a record and O1's copy. Training waited for O0.
On real processes with 2 banks and steps of about 50 ms, 3 of 12 such faults waited.

**Cause.** The helper then has one record more than O1, and a restarted bank required all of the helper's records. O1 could have missed an election and one confirmed step.

**Fix.** The bank votes for O1 with a `required_record_count`. O1 stores the highest with its term, and resigns instead of opening a session on a shorter chain.
Once it has copied the record, its state equals that of a candidate that the banks elected before this fix.

**Failed attempts.**

- The same vote without the requirement [loses a step](restarted-server-counts-for-replaced-coordinator.md) if the helper is restored before the copy. It is a mutant of the model.
- With the requirement alone, the simulation still replaced a record that the restored helper had reported. O0 returned with it as pending, but O1 outranked it as elected.
  So [O0's pending record outranks O1](required-record-replaced-in-link.md) while O1 lacks the record.

**Result.** On real processes with 2 banks, training continued after each of 24 such faults, and both runs had the reference's digest. Seven of those elections had a required record.

**Cost.** None in a step.

**Tests.** In `tests/simulation/test_elections.py`: `test_restarted_banks_elect_the_standby_of_an_orchestrator_that_is_lost_in_a_commit` and
`test_standby_that_lacks_a_record_waits_if_the_helper_is_restored_after_the_votes`.
