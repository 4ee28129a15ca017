# A server with a damaged chain ignored its final plan

**Status.** Fixed. No release had it.

**Found by.** An independent test of [the keyed checksum](foreign-plans-block-final-plan.md).

**Symptom.** Both servers restarted with five corrupt records each and an intact `final-plan.v1`, and the banks with empty disks. The open step committed with row counts `[32, 15, 7, 10]`
instead of the final `[37, 18, 9, 0]`, so the banks could get a second sum. The same followed if the only server with the plan had lost its database. With intact chains, the plan was kept.

**Cause.** The file was read only at the start, and its key is the setup record's hash. A damaged chain has no setup record until its repair.

**Fix.** A coordinator without a stored plan reads the file again after each synchronization.

**Test.** `tests/simulation/test_lost_plans.py::test_server_that_has_lost_only_its_chain_keeps_the_last_copy_of_the_final_plan`.
