# With over 32 banks, new worker weights stopped commits for 2 s

**Status.** Fixed.

**Found by.** The independent `datapath` test.

**Symptom.** A bank without rows in a step got no sum, and waited for its timeout.

**Cause.** A worker chose a sum's recipients by the groups of its newest assignment, up to two steps ahead of that sum.

**Fix.** It keeps the groups of its last 16 attempts, and uses those of the sum's own attempt.

**Cost.** One dictionary lookup per part.

**Test.** `tests/unit/worker/test_sum_recipients.py::test_sum_goes_to_the_group_of_its_own_attempt`.
