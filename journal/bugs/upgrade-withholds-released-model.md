# A late bank could not get a model that 0.3.0 had released

**Status.** Fixed.

**Found by.** The independent `release-fixes` test, before 0.4.0.

**Symptom.** After the upgrade, every silo of a finished private run with `adam` and a `weight_decay` exited before it connected.

**Cause.** The silo applied the new minimums to the job at its start, whatever its state.

**Fix.** A silo that has a head leaves the new minimums to the attempts, each of which applies them.

**Cost.** An unfinished run below them halts after the silos connect, not before. A silo with an empty state directory, `check` and an agent's
assessment still ask for consent.

**Test.** `tests/unit/training/test_release_bound.py::test_bank_of_a_begun_run_can_connect_for_its_model_but_not_train`
