# A run stayed `training` after its only usable coordinator had failed

**Status.** Fixed.

**Found by.** A lead of the independent test of the agents' fixes, before 0.4.0.

**Symptom.** A standby's machine was down, and the coordinator then failed for good. The run stayed `training` and held its slot, also after the standby had returned.

**Cause.** Every coordinator that had not failed counted as a spare. But one that has missed an election becomes active only through a link to the failed one, which stays stopped.

**Fix.** The failed coordinator's agent fails the run if its term file shows an election since the launch. An older file may be a backup's, and a failed disk may have none.
So the other coordinator's agent also fails the run, once its node has waited 15 s for the failed one. An amendment resumes the run.
A timeout on a missing report of the takeover was rejected: it would fail a healthy run whose standby's agent is down.

**Cost.** None. Without a term file from this launch, the run still waits for as long as the standby's machine is down.

**Test.** `test_run_fails_with_a_coordinator_that_has_continued_without_its_standby`, `test_elected_coordinator_has_no_spare`.
