# A restore in place keeps a lost validation after the released step

**Status.** Open.

**Found by.** The independent `runbook` test.

**Symptom.** After a restore of every node and `--steps 150`, `validation.jsonl` still ended with step 180.

**Cause.** A new entry replaces only an entry of the same step.

**Fix.** Not attempted. Restoring into empty directories avoids it.

**Cost.** None.

**Test.** `tests/cluster/test_finished_run_damage.py::test_export_removes_a_later_validation_that_the_chain_lacks`,
expected to fail
