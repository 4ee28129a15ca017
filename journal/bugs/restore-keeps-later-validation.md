# A restore in place kept a lost validation after the released step

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After a restore of every node and `--steps 150`, `validation.jsonl` still ended with step 180.

**Cause.** A new entry replaced only an entry of the same step.

**Fix.** At an export that is the silo's head, later entries move to `validation-before-rewind.jsonl`. If the chain does
have them, the replay restores them with the bank's own metrics.

**Cost.** None.

**Test.** `tests/cluster/storage/test_finished_run_damage.py::test_export_removes_a_later_validation_that_the_chain_lacks`, and
`tests/unit/silo/test_lost_validations.py`
