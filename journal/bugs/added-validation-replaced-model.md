# An added validation replaced the released model

**Status.** Fixed.

**Found by.** The independent `operator` test of 0c1e8b0.

**Symptom.** In a job with silo weights and `release_best`, adding the omitted validation changed `best_step` from 40 to 47. `verify --model` then failed for the deployed file.

**Cause.** Only jobs without trained silo weights kept the first export's choice.

**Fix.** From setup version 7, [every job keeps it](../repeated-weights.md).

**Cost.** None. A stored run keeps the earlier rule, because its log may hold two such exports.

**Test.** `tests/cluster/releases/test_repeated_weights.py::test_added_validation_keeps_the_model_of_a_job_with_silo_weights`
