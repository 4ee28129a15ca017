# The standby of an emptied coordinator shows `standby` too early

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `election-fixes` test.

**Symptom.** Both coordinators of a server lost their disks. While the active one copied the other server's chain, the second showed `standby`, but did not take over when the first was killed. No step is lost.
In one run with 300,000 steps, training also waited about 20 s for the standby's copy.

**Cause.** `standby` means that it has the active coordinator's chain. The banks refuse their votes, because they have seen more records.

**Fix.** `StandbyAdmitted` says whether the active process has synchronized with the other server, and is repeated once it has. Until then the standby shows `recovering` with that reason.
The admission itself is unchanged, because a later one would leave no candidate if the coordinator is lost before.

**Cost.** A coordinator cannot tell an old disk from a current one, so a pair that starts before the other server also shows `recovering`.

**Test.** `tests/simulation/test_standby_copy.py::test_standby_of_a_coordinator_that_has_yet_to_copy_the_chain_is_not_reported_as_ready`.
