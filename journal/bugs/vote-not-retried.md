# A bank whose disk had been full never voted

**Status.** Fixed before any release.

**Found by.** An independent reading of `silo/election.py`.

**Symptom.** Most banks' disks were full when a coordinator was lost. Training stayed stopped after they had space again.

**Cause.** A bank voted only when a coordinator's role changed, and a waiting candidate's role does not.

**Fix.** A bank considers each coordinator's role again every 0.5 s. That also covers an [emptied bank](lost-votes-second-coordinator.md) that has caught up.

**Test.** `tests/simulation/test_standbys.py::test_banks_vote_once_their_disks_have_space_again`.
