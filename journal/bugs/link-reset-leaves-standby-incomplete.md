# A link reset at the end of a run left a standby incomplete

**Status.** Fixed after 0c1e8b0.

**Found by.** A review of the fix for [a standby with too small a disk](full-standby-blocks-exit.md).

**Symptom.** A standby was catching up at the end of a run. After one reset of its link, the active coordinator exited before the copy was complete.

**Cause.** Time on a later link counted as idle. And a coordinator without a link at the very end did not wait at all.

**Fix.** Five later links count. The end also waits until 2 s after the loss of a link. The standby's record count is no measure of progress, because it stores a round only at its end.

**Cost.** A standby that fails every copy delays the exit by five more attempts. The banks do not wait for it.

**Test.** In `tests/simulation/test_standby_copy.py`: `test_final_copy_to_a_standby_survives_a_reset_of_its_link` and `test_end_of_the_run_waits_for_a_standby_that_is_reconnecting`.
