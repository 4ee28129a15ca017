# One bank with a low fraud rate stopped a safe private run of 0.3.0

**Status.** Fixed, by undoing 66bf1feb before its release.

**Found by.** The independent test of the fixes to the release bound.

**Symptom.** Four banks had 1,160, 772, 457 and 6 fraud rows among 60,000, 40,000, 30,000 and 5,000. The job needs 250 beside the largest bank's, and had 1,235. Without consent, 0.3.0 resumed its run,
and a new run on the same files trained. After the upgrade, the smallest bank refused the stored run, and the other nodes waited for it by name. With 94 fraud rows at that bank, the run resumed.

**Cause.** Each bank required a share of the minimum in proportion to its rows, which is one public threshold for every bank's rate. So a refusal told the servers and the banks that a named bank's rate is below it,
and a resumed run that each bank's is above it. On the card transactions, the threshold was 1.00% and the lowest rate 1.09%.

**Fix.** A bank no longer compares its own counts. Any sound rule without their sum must refuse some safe runs because of one bank's count, so another threshold would not help.

**Why the [earlier bug](stored-run-has-no-class-counts.md) is the smaller one.** It leaves a run the protection with which its banks started it, and a new run is the remedy for both. The recommended job on 54 million
training rows needs 12,953 fraud rows, and a rate of 0.2% gives 108,000. There, the check could only refuse a safe run. The only way to finish that run was every bank's consent, which lifts all minimums.

**Test.** `test_stored_run_with_uneven_fraud_rates_resumes_without_consent`.
