# Fused layers ended large-batch jobs that 0.2.0 trained

**Status.** Fixed before the release.

**Found by.** The independent test of [fused layers above 16,384 rows](../large-batches.md).

**Symptom.** "The batch's loss gradients exceed the server layers' limit" at the start of a job that 0.2.0 trains: the benchmark layers with LayerNorm at the cut,
32,768 rows, 20% positives, `pos_weight` 16 and SGD. Five other jobs with class weights trained on both.

**Cause.** The fused plan took the least `term_shift` that keeps the scales of 16,384 rows. Its limit on the mean of loss gradient times activation norm was 31 in that job,
and the truncating plan's is 63. With Adam and a class weight of 1,000 they were 2,007 and 64,225.

**Fix.** The planner also computes the truncating plan, and raises `term_shift` until neither limit is lower. Each bit doubles the limit on the sum and leaves the loss gradient's scale as it is.
If no shift up to 8 does that, or the optimizer then lacks bits at every precision, the job truncates as in 0.2.0. Without that fallback, 60 of 5,793 planned jobs gained a norm limit that 0.2.0 does not have.

Fusing only where the first plan's limits held was the other option. It would have left batches of up to 32,768 rows, and Adam with large class weights, at 2.5 times the bytes.

**Cost.** The shift is 2 in most jobs, and up to 6 with headroom. Each bit widens the ring by one. Above 47 bits the matrix products use the slower kernel, and 153 of 5,703 planned jobs, such as Adam with
`pos_weight` 30, need the wide optimizer. The figures are single runs of 4 steps with 3 banks, on a busy machine.

| Job | MB per step between the servers | Before |
|---|---|---|
| Benchmark, 16,385 rows | 138.6 | 134.1 at 16,384 rows |
| `fraud-team`, `pos_weight` 1,000, 20,000 rows | 211 | 383 in 0.2.0 |

| Job | Distance from PyTorch float64 | In 0.2.0 |
|---|---|---|
| Benchmark, 16,385 rows, 100 steps | 1.6e-5 | 6.9e-5 |
| The job that failed, 12 steps | 1.1e-5 | 2.7e-5 |
| `fraud-team`, `pos_weight` 1,000, `lr` 0.01, 20,000 rows, 15 steps | 4.2e-3 | 2.4e-2 |
| The same with `pos_weight` 256 | 3.6e-3 | 2.3e-2 |

**Test.** `tests/unit/nn/test_fused_layers.py::test_a_large_batch_has_at_least_the_limits_of_a_stored_run`.
