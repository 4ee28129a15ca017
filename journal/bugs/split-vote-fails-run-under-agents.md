# Agents failed a run whose standby only waited for a bank's vote

**Status.** Fixed. No release had it.

**Found by.** The independent test of the agents' fixes, on real processes.

**Symptom.** One of three banks was down. A coordinator got one vote and then failed for good, and its standby got the other. After 15 s, the run was `failed`.
If the third bank returned earlier, the standby took over.

**Cause.** A coordinator's status said that the other may have newer records as soon as most banks had voted, for whichever candidate.
[The agent](stale-standby-counts-as-spare.md) takes that status as proof that no takeover is possible.

**Fix.** A coordinator that can still win shows that it awaits the banks' votes. After the fix, the same run resumed when the bank returned after 30 s.

**Cost.** None.

**Test.** `test_candidate_that_needs_the_absent_banks_vote_is_not_reported_as_stale`.
