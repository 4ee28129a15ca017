# A returning replica waited for a sum that it had evicted

**Status.** Fixed.

**Found by.** The [run of 100,000 steps](../hundred-thousand-steps.md).

**Symptom.** In 2 of 62 cuts of a bank's host, nothing committed for 1.73 and 1.79 s, after the cut had ended. The replica had just caught up, and was then late until the retry.

**Cause.** A silo keeps the 8 newest sums of other attempts than its own. After a cut, one worker connection recovers later than another, and its old seeds evict
a sum that is complete but not yet committed. The silo then awaited that sum for up to 2 s. A spare stops waiting when later sums arrive, but none do once the next step needs this replica.

A build that logged each wait showed 56 waits for an evicted sum in 90 cuts of 0.3 s, one of them of 1.65 s. The long run had no such log.

**Fix.** Evicting a sum that has a part abandons its step, so the silo requests the payload from the coordinators at once. In 90 further cuts, the longest such wait took 0.12 s.

**Cost.** None.

**Test.** `tests/unit/silo/test_delivery_reader.py::test_evicted_sum_is_requested_at_once`.
