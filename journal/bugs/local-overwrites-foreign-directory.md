# `local` overwrote the files of a directory that was not its own

**Found by.** The independent `user` test.

**Symptom.** With a bank's state directory, a deployment's working directory or the output of `reference` as `--run-dir`, `local` replaced the model or the consortium file, and exited with 0.

**Cause.** It treated every directory as a new or an earlier local run.

**Fix.** `RunDirectory.check_ownership` refuses a directory without `local.lock` that has any file of a run, `state.lock`, or content under a node's name. `local-agents` uses it too,
and `local` refuses a directory of `local-agents`. A restored run without its lock file is recognized by the servers' identities and state. Other files do no harm, so `--run-dir .` beside a job file still works.

**Cost.** None.

**Test.** `test_local_refuses_another_programs_directory` in `tests/cluster/local_runs/test_api.py`.
