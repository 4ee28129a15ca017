# Under agents, no policy could choose between two continuation files of one digest

**Status.** Fixed.

**Found by.** [The further cases of the agents' finds](../agents-elsewhere.md), before 0.4.0.

**Symptom.** Two runs had the same job and seed, and one bank lacked the first. The continued run failed with "give every bank the same file", which no setting could do.

**Cause.** The files are sealed differently. An agent preferred its runs' files and copies to those under `models`.

**Fix.** Until the run has begun, a continuation file under `models` comes first, so an amendment repairs the run. The first attempt still fails, because the digest names two states.

**Cost.** None.

**Test.** `test_policy_selects_among_continuation_files_of_one_digest`.
