# A split vote waited for an absent bank

**Status.** Fixed.

**Found by.** A review of the [election rules](../election-rules.md).

**Symptom.** A server's two coordinators could not reach each other, and the votes were split while a bank's replica 0 was down. Training waited, although that bank's other replica ran.

**Cause.** A vote was final for its term, and the absent bank could have completed either majority.

**Fix.** Only a candidate knows that it has not won. After 1 s of split votes, or 2 s at replica 0, it stores a higher `ballot_number` and counts no earlier vote.
A bank that hears this votes again, for the other candidate if it can. The timeouts double, so the two take turns and slow votes count in the end.
The votes after that could all have been the first ones, so the other rules need no change. The timer affects only when a ballot begins, and the model begins one at any time.

A coordinator may have seen the other's majority just before the other gave it up, and both could then lose. So a loser is a candidate again once a vote shows the other's later ballot.

**Failed attempts.** In the first two, replica 1 gave up its candidacy, not only its votes.

| Attempt | Result |
|---|---|
| Replica 1 may concede while it needs votes | A new stall in the model after a mere cut of the replica link: it concedes while a majority for it is in flight, and replica 0 learns that it has lost. A restarted replica 1 that had been elected also concedes, and its final plan is lost |
| Also, replica 0 stays a candidate after a lost election, and an elected replica 1 never concedes | Restored banks make both coordinators alone, and a replica 1 that led a link still loses its final plan |
| A candidate begins a ballot only if it has received a vote for the other | One that the other's voters cannot reach kept its votes. The other's later ballot now shows it the split |
| Only a process that has been linked begins a ballot | It passed the model, but two restarted coordinators stayed split. The rule is not needed: a winner that has forgotten its election has lost its later records and plans too |

**Model.** Eight searches have ballots, with three banks, an absent voter, restarts, and old or empty disks. Two of them check that a commit stays reachable, and four mutants fail.
Two larger searches with both servers' standbys, a coordinator's disk and restored banks passed once, with 184,873 and 609,123 states. One with two link losses, two ballots and an old disk did not end in 120 s.

**Cost.** None in a step, or in an election that ends within 1 s. A further ballot has one fsync at its coordinator and one at each voter.

**Tests.** `test_run_resumes_after_a_split_vote_with_a_bank_down` and the two tests after it in `tests/simulation/test_elections.py`.
