# A bank that had left blocked every amendment

**Status.** Fixed.

**Found by.** [The agents' design](../agents.md).

**Symptom.** A release without that bank needed nodes that were started by hand.

**Cause.** An amendment needed the approval of every party of the run.

**Fix.** An approval of an amendment lists the run's banks that the party's consortium file lacks. A bank that both servers, at least one bank and every remaining
bank list needs no approval. No later statement shrinks that set, so an approved amendment stays approved. The same parties could already install any run table by
hand, so no rule on the amendment's content is needed: the nodes never count an absent bank as consenting.

The run's consortium file keeps the bank's name, with a certificate whose key is discarded. So a machine with an empty disk can write that file, and the bank cannot
delay the release by connecting with the earlier table.

**Rejected.** Deriving the departure from each agent's own file, which the first test assumed: two agents would derive different run tables from the same statements.
The test now approves through each party's `Approver`.

**Test.** `tests/unit/agent/test_lost_machines.py::test_remaining_parties_amend_a_run_after_a_bank_has_left`,
`test_bank_is_omitted_only_by_all_remaining_parties_and_for_good`, `test_remaining_parties_release_the_model_without_a_departed_bank`.
