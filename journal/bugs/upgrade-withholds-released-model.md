# A late bank could not get a model that 0.3.0 had released

**Status.** Fixed.

**Found by.** The independent `release-fixes` test, before 0.4.0.

**Symptom.** After the upgrade, every silo of a finished private run with `adam` and a `weight_decay` exited before it connected.

**Cause.** The silo applied the new minimums to the job at its start, whatever its state.

**Fix.** A silo that has a head leaves the new minimums to the attempts, each of which applies them. A silo without a head
refuses only the setup, so it can join a run that has begun. `check` warns in a begun run's directory, and an agent ignores these minimums for a fetch.

**Cost.** An unfinished run below them halts after the silos connect, not before. A new run's silo refuses after it has read its table, at the setup or after
10 s without a server. With an empty directory, `check` [asks the coordinators](check-refuses-a-fetch.md).

**Test.** `tests/unit/training/test_release_bound.py::test_bank_of_a_begun_run_can_connect_for_its_model_but_not_train`,
`test_fetch_of_a_released_model_ignores_the_later_minimums`, `test_empty_silo_fetches_a_model_below_the_later_minimums`.
