# A warm-started run kept a copy of its model without a rewind

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Any rewrite of a warm-started job's model, such as after a lost `result.json`, left
`model-before-rewind-STEP.safetensors`.

**Cause.** The fix of [the redundant copy](interrupted-upgrade-leaves-copy.md) compared the file's job with the job in
memory. Only the latter has `model.warm_start`. Its test read both models from files.

**Fix.** Both jobs are compared as a model file stores them.

**Cost.** None.

**Test.** `tests/unit/silo/test_release_store.py::test_rewrite_of_a_warm_started_model_leaves_no_copy`
