# One bank's full disk turned another bank's pause into a stall

**Status.** Fixed. No release had it.

**Found by.** An independent test.

**Symptom.** Under `defer`, no step committed in 15 s of one bank's pause while another bank's disk was full.

**Cause.** Since [the fix of the lost plan history](lost-plan-history.md), a silo failed each deferred attempt whose
plan it could not store.

**Fix.** It now truncates the file durably, which needs no space, and keeps its plans in memory. After a restart it
reports that it may have lost plans, as for a corrupt file, so an outdated list never counts as complete. The file is
created at start-up. The same run then committed 476 steps.

**Cost.** A silo that never had space for the empty file still cannot take part in a deferred step.

**Test.** `tests/unit/training/test_plan_history.py::test_silo_with_a_full_disk_takes_part_and_reports_no_outdated_plans`
