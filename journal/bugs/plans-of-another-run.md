# Another run's deferred plans could crash a node

**Status.** Fixed.

**Found by.** A reading of the files that survive a restore in place.

**Symptom.** With a `deferred-plans.v1` of a run with another bank count, a deferred plan for the same step and debts
raised `ValueError`. It was seen in a unit test only.

**Cause.** Stored plans were compared with the new one whatever their length.

**Fix.** Plans of another length are ignored. One of equal length still counts, which can only make that step wait.

**Cost.** None.

**Test.** `tests/unit/training/test_plan_history.py::test_plan_of_a_run_with_another_bank_count_is_ignored`
