# A stopped `local` printed a step below the committed one

**Status.** Fixed.

**Found by.** A review of 6bd944d.

**Symptom.** After SIGTERM, the message named an older step, which `--steps` then refused.

**Cause.** The step came from the status file, before the nodes had stopped.

**Fix.** It is read from the servers' logs afterwards.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_local_recovery.py::test_a_stop_reports_the_last_committed_step`
