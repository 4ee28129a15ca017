# A downlink that was slower than its uplink was not detected

**Status.** Fixed for a downlink below a third of the estimate. A smaller difference still counts as none.

**Found by.** An independent test.

**Symptom.** With 10 Mbit/s down and 1,000 up, the download's estimate stayed infinite, so nothing spaced a sum's parts.

**Cause.** The upload's estimate was its lower bound, because a downlink's samples are [noisy](../link-meter.md).

**Fix.** If the replies stay delayed while data arrives, the received bytes give the rate, which replaces that bound. The job is [not yet faster](../link-fall.md#each-changes-gain) for it.

**Test.** `test_downlink_that_is_slower_than_the_uplink_is_detected`.
