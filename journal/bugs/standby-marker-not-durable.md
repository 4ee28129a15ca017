# A power loss could undo a change of `standby.v1`

**Found by.** A reading of the code.

**Symptom.** None was observed. Commands would take a stopped standby for an active coordinator, or the reverse.

**Cause.** The directory was not synchronized.

**Fix.** It is, after each change of the marker. A node does that in a thread, and does not wait for it. The first version called fsync in the event loop, which
`test_no_event_loop_calls_fsync_at_the_start_or_the_end_of_a_run` detected.

**Cost.** One fsync per change of role.

**Test.** `test_each_change_of_the_standby_marker_is_durable`.
