# After a reconnection, the helper awaited workers that had finished

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** At an early end with `--steps`, one reset of the coordinators' connection left the
helper in `finishing` forever, naming a worker that had exited with 0.

**Cause.** The helper forgets an early end with its session, because the run may resume. It forgot
its workers' acknowledgements too.

**Fix.** Each acknowledgement is kept with the end that it confirms.

**Cost.** None.

**Test.**
`tests/simulation/test_wait_status.py::test_helper_keeps_its_workers_acknowledgements_across_a_reconnection`
