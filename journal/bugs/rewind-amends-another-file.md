# `rewind STATE_DIR` amended a file that the node does not read

**Found by.** The independent check of [the run table](../run-table.md).

**Symptom.** It failed outside the consortium file's directory, or reported success for any `consortium.toml` in the working directory.

**Cause.** A state directory did not name its node's consortium file.

**Fix.** `status.json` has that path. It is relative, so a command in a copy of a run directory leaves the original alone.

**Test.** `tests/cluster/admission/test_other_runs.py::test_late_spare_replica_that_alone_survived_halts_until_every_party_approves`
