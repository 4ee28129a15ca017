# An emptied silo of an old run failed if another node started late

**Status.** Fixed.

**Found by.** A review of the earlier fixes.

**Symptom.** A silo whose data only an earlier setup version accepts exited with a data error unless both servers
admitted it within 10 s.

**Cause.** Without a head, it took the run for a new one after that timeout.

**Fix.** Once it has reached one coordinator, it waits for the run's version. If it reaches neither, it cannot tell an
old run from bad data for a new one, so it still refuses, and says to start it after a coordinator.

**Cost.** With one coordinator up, such data for a new run is refused only once both are.

**Test.** `tests/unit/silo/test_setup_version.py::test_emptied_silo_of_an_earlier_run_waits_for_a_late_server`.
