# Coordinators advised a rewind although their standbys had the steps

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` and `suspects` tests.

**Symptom.** Two replaced coordinators that still reached each other halted a bank with `The servers lack record 86`. Two emptied coordinators that had inherited
their votes advised a rewind to step 0, which then discarded the standbys' complete chains.

**Cause.** A coordinator confirmed a loss only with the other server's active coordinator, which was as stale.

**Fix.** Each report of a lost record or payload needs a round trip to the other server, and one from each server to its standby. A coordinator without a link
resigns instead, and waits for its other coordinator.

**Cost.** After a real loss, the operator must start every coordinator, with any disk, or remove the standby, before the halt names a rewind.

**Test.** `tests/simulation/test_stale_coordinators.py::test_bank_that_reaches_only_the_replaced_pair_waits`, `test_emptied_elected_pair_advises_no_rewind_before_it_has_heard_the_standbys`
and `test_rewind_is_advised_once_all_four_coordinators_lack_the_records`.
