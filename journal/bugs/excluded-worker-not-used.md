# Training stopped although an excluded worker had working links

**Status.** Fixed.

**Found by.** The independent `standby` test of 0c1e8b0.

**Symptom.** After a link between two workers had excluded one, a bank lost its link to the other. No step committed again.

**Cause.** The unreachable member left only if the other members still had a pair. The excluded worker could not join while that member stayed.

**Fix.** `choose_workers` selects among all workers that the bank reaches, except those that would stall another replica.

**Cost.** None.

**Test.** `test_excluded_worker_replaces_the_member_that_a_bank_cannot_reach`.
