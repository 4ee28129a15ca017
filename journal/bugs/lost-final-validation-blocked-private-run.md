# A private job that lost its final validation could never give a model

**Status.** Fixed.

**Found by.** The independent `suspects` test of 0c1e8b0.

**Symptom.** Both servers lost their disks between the final validation and the export. After the halt's own `rewind` command, every node refused to retrain.

**Cause.** Only the lost setup record pinned the banks' data.

**Fix.** A bank remembers a hash of that record's roster, and both servers [compare it](../repeated-weights.md) with the banks' current table digests.

**Cost.** 32 bytes in `release.v1`. Under `defer`, retraining can differ, so it still needs every bank's consent.

**Attempt under `defer`.** With the two conditions on `straggler_policy` removed from `protocol/release_policy.py`,
`test_lost_final_validation_is_retrained_without_consent_under_defer` passed, because no bank is late in it. Then one of 4 banks was stopped for 2 of 12 steps of the first training.
The retraining released a second validation of step 12 without consent: a loss of 0.409242 after 0.409284, and an average precision of 0.5861 after 0.5876.
That is a second result on the same rows, so the change was dropped. The plans of the lost steps were only in the servers' chains. A fix needs the banks to store
every plan of the run and the servers to replay them, which was not built.

**Test.** `tests/cluster/releases/test_repeated_weights.py::test_lost_final_validation_is_retrained_with_the_same_data`
