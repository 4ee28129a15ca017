# `rewind` refused the halt's own command if a standby had not caught up

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `operator` test.

**Symptom.** Both servers of a local run were restored, and the run halted before an empty standby had copied the chain. `rewind --run-dir` then exited with `The chain in run/helper.1 has no record`.

**Cause.** The command required the record in every directory with a database.

**Fix.** It skips a directory with `standby.v1`. The servers still compare the hash with their chain when they connect.

**Cost.** With only a standby's directory, a mistyped hash is found at the next start.

**Test.** `tests/unit/cli/test_run_table.py::test_standby_whose_chain_lags_accepts_the_record`.
