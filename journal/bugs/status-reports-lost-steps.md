# Status showed steps that the chain had lost

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With both databases set aside, `status` reported the old `committed_step`, while `log` was empty.

**Cause.** The monitor starts from the last status file, and the coordinator corrected that step only if its
chain had a head.

**Fix.** The coordinator lowers the step to that of its chain, after loading it and after each
synchronization.

**Cost.** A server with a lost chain reports step 0 until it has copied the other's.

**Test.** `tests/cluster/status/test_status_after_loss.py::test_status_follows_a_chain_that_was_lost`.
