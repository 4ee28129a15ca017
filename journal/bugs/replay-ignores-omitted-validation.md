# `reference --replay` selected another best step than the run

**Status.** Fixed.

**Found by.** The independent `clients` test.

**Symptom.** After a release without a bank, the run had the weights of step 40 and the replay those of step 47.

**Cause.** Only `verify` passed the last step's record kinds to the replay.

**Fix.** `reference --replay` passes them too.

**Cost.** One more read of the log, with `release_best`.

**Test.** `test_reference_replay_follows_a_release_that_omitted_its_validation`.
