# `verify` gave remedies that it lacks

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** For a job file with fewer steps it named `--steps`, and for a lost orchestrator's log a state directory; it
has neither argument. After the loss of a bank's identity, `local` generated another and failed, and `verify` then
blamed the data.

**Cause.** `verify` checked the model's step before the job hash, and passed on the message of `log`. `local` generated
every missing identity, although the setup record depends on its storage key.

**Fix.** `verify` compares the job first, and advises `local` for a lost log. After the setup, `local` refuses a missing
identity, except that of a bank without which it releases the model.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_api.py::test_verify_names_a_different_job_with_fewer_steps`,
`test_remedy_of_verify_restores_a_lost_log` and `test_local_does_not_replace_a_lost_identity`
