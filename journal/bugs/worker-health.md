# Workers reported `training` and health while nothing committed

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With a bank down for over 60 s, the coordinators showed `waiting` and 503, and the
workers `training` and 200.

**Cause.** A worker's state covered only its own links. No node's state or health depended on the
commits.

**Fix.** Each coordinator forwards its wait to its workers. Every node also reports `waiting` once a
commit is overdue, and 503 after 60 s without one, also across reconnections. A validation has no
step commits, so the orchestrator announces it and it is exempt. Three failed attempts in a row are
reported as such.

**Cost.** `Waiting` has a new field, and status.json has `stalled_since`. A job whose steps take
over 20 s shows `waiting` during a process's first three steps. Speed was not measured.

**Test.** `tests/simulation/test_wait_status.py::test_workers_name_a_bank_that_is_down` and
`tests/unit/runtime/test_overdue_status.py`
