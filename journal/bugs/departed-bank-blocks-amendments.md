# A bank that has left blocks every amendment

**Status.** Open.

**Found by.** [The agents' design](../agents.md).

**Symptom.** A release without that bank needs nodes that are started by hand.

**Cause.** An amendment needs the approval of every party of the run.

**Fix.** None. The remaining parties would have to declare the departure, and so could change the release step or rewind without the consent of a bank whose
rows are in the model. That needs a rule for which amendments are safe. It was not attempted.

**Test.** `tests/unit/agent/test_lost_machines.py::test_remaining_parties_amend_a_run_after_a_bank_has_left`, expected to fail.
