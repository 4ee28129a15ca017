# The helper admitted a third deferred plan after a rewind or a restore in place

**Found by.** The independent check of [the run table](../run-table.md).

**Symptom.** The step that was open when both servers were restored got a third plan, if no single bank had both earlier ones.
So did a plan that another run had left in the helper's file.

**Cause.** The helper read the silos' reports only for a session's first step, and not for a plan that its own file had.

**Fix.** After a rewind it reads them for every step that they name, and it compares a stored plan with them too. Another
run's entry can then only make its step wait, so the file needs no run ID and keeps its format.

**Test.** `tests/cluster/slow_banks/test_plan_history.py::test_helper_refuses_a_third_plan_of_a_later_step_after_a_rewind`,
`tests/unit/training/test_plan_history.py::test_plan_that_another_run_stored_is_compared_with_the_reported_plans`
