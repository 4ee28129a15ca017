# A subdirectory of `validation/` stopped an existing run

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** `local` and `verify` refused `validation/bank-a-notes/`, which holds no table, after the run had begun.

**Cause.** `find_validation_file` always applied the rules of a new run.

**Fix.** It takes `is_new_run`, as `find_silo_files` does.

**Cost.** None.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_existing_run_ignores_a_validation_subdirectory_without_tables`.
