# A private job that lost its final validation could never give a model

**Status.** Fixed.

**Found by.** The independent `suspects` test of 0c1e8b0.

**Symptom.** Both servers lost their disks between the final validation and the export. After the halt's own `rewind` command, every node refused to retrain.

**Cause.** Only the lost setup record pinned the banks' data.

**Fix.** A bank remembers a hash of that record's roster, and both servers [compare it](../repeated-weights.md) with the banks' current table digests.

**Cost.** 32 bytes in `release.v1`. Under `defer`, retraining can differ, so it still needs every bank's consent.

**Test.** `tests/cluster/releases/test_repeated_weights.py::test_lost_final_validation_is_retrained_with_the_same_data`
