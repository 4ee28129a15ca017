# A collision of codes refused an evaluation, with remedies that a warm start refuses

**Status.** Fixed before a release.

**Found by.** The independent test of the [refusal of colliding codes](codes-resemble-one-value.md).

**Symptom.** An evaluation exited with 2 on a table with `aB3x` and `Ab3X`, which `predict` scored. There and in a warm start, the message advised
`case_sensitive = true` or `type = "text"`, and both then failed with "the file was trained with a different data.categorical.code".

**Cause.** Only the setup's comparison knew of evaluations and warm starts, and the scan of one table did not.

**Fix.** An evaluation's scan compares no codes, and has its own cache key, so that training cannot reuse it. A warm start's message advises to correct the cells.

**Test.** `test_evaluation_accepts_a_collision_and_a_warm_start_gets_its_own_remedy`.
