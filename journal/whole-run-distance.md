# Why small jobs end far from float64

## Problem

Small jobs ended up to 7% from float64 in their weights, and the benchmark job 0.015%. That could be a biased or too coarse operation, or the jobs' own sensitivity.

## Measurement

`benchmarks/accuracy_small.py`: relative L2 distances after 1,000 steps. The last column counts the ReLU inputs whose sign in fixed point differed from float64's at the same
weights, among 1.5 or 6.1 million. Each was within 0.11 of its rounding bound.

| Optimizer | Batch | Seed | Fixed point | Float32 | Float64, rounded once | Fixed point, same signs | Switched |
|---|---|---|---|---|---|---|---|
| sgd | 32 | 1 | 1.3e-01 | 7.3e-07 | 9.7e-02 | 3.4e-04 | 6 |
| sgd | 32 | 2 | 1.1e-01 | 7.0e-07 | 8.0e-02 | 2.6e-04 | 5 |
| sgd | 32 | 7 | 6.2e-02 | 6.2e-07 | 5.4e-02 | 3.2e-04 | 3 |
| sgd | 128 | 1 | 2.6e-02 | 6.0e-07 | 6.3e-02 | 2.0e-04 | 20 |
| sgd | 128 | 2 | 2.1e-02 | 6.9e-07 | 2.4e-02 | 1.7e-04 | 20 |
| sgd | 128 | 7 | 5.5e-02 | 6.4e-07 | 3.3e-02 | 1.7e-04 | 17 |
| adam | 32 | 1 | 4.3e-02 | 7.4e-07 | 8.0e-03 | 9.8e-04 | 6 |
| adam | 32 | 2 | 9.4e-03 | 8.1e-07 | 8.2e-03 | 1.4e-04 | 0 |
| adam | 32 | 7 | 1.3e-02 | 8.1e-07 | 8.8e-03 | 3.4e-04 | 9 |
| adam | 128 | 1 | 2.8e-02 | 7.8e-07 | 8.2e-03 | 9.3e-05 | 15 |
| adam | 128 | 2 | 9.0e-03 | 1.1e-03 | 6.7e-03 | 9.7e-05 | 25 |
| adam | 128 | 7 | 1.1e-02 | 8.0e-07 | 1.3e-02 | 1.3e-04 | 21 |

## Conclusion

A wrong guess was that float32 would separate too. It did in one job of 12, so the distance is no property of every arithmetic: it comes from having 16 fraction
bits where float32 has 24. But no operation is at fault. With equal signs, all 12 jobs meet the benchmark's 2e-3, and one rounding of the initial weights moves float64 about as
far as 1,000 steps of fixed point do (0.4 to 5.4 times).

| Option | Assessment |
|---|---|
| More fraction bits | Changes every digest and the 64-bit budget. It only makes a switch rarer, as the float32 job at 1.1e-3 shows |
| A larger tolerance for every job | False at any useful value: `rare-weighted` diverges in float64 |
| 2e-3 with equal signs for every job | False too: Adam with 256 bins reached 0.8% |
| **Chosen:** the tolerance of one update, at every step's own weights | It does not depend on the job's stability. A test checks it along two whole runs, beside the distance with equal signs |

The gradient's bound is still derived only for linear and ReLU layers.

## Review

An independent review kept this a known issue. No program has a whole-run tolerance for every job, but float32 meets 2e-3 in all 12 of these, and fixed point in none.
So a design with more fraction bits could do better, and a tolerance per update says less than one for the model after step N.

## More fraction bits

The proposal: a job with a small batch or narrow layers spends its spare bits of the 64 on fraction bits, without lower limits.

### What the bits give

`experiments/more-fraction-bits.patch` applies to commit 97b97042, and sets the reference's scales from `SILO_BITS` and `SERVER_BITS`. It lowers the limits as far as that needs,
and takes the plan with truncations and the wide update. Loss gradients get 21 to 26 bits, and with Adam the server weights have one bit fewer.
Each optimizer has the 6 jobs above and 40 with the unseen seeds 101 to 120. A cell has the jobs within 2e-3 of those 6 and 40, then the median and the largest distance of the 40.

| Arithmetic | SGD | Adam |
|---|---|---|
| Today | 0, 0; 6.3e-2, 0.15 | 0, 0; 8.9e-3, 5.8e-2 |
| 20 bits | 0, 11; 1.7e-2, 0.11 | 2, 17; 3.1e-3, 1.6e-2 |
| 22 bits | 5, 31; 2.4e-7, 4.7e-2 | 3, 20; 2.0e-3, 1.8e-2 |
| 24 bits | 5, 37; 9.8e-8, 4.7e-2 | 3, 21; 1.9e-3, 1.7e-2 |
| 18 bits in the silos' features and activations, 24 at the servers | 0, 14; 9.8e-3, 6.4e-2 | 2, 17; 3.0e-3, 1.5e-2 |
| Float32 | 6, 32; 6.8e-7, 2.9e-2 | 6, 36; 8.5e-7, 5.9e-3 |

**Wrong guess: float32 meets the tolerance in such jobs.** That came from three seeds. It missed in 12 of the 80 new jobs, and in 25 of 40 with batches of 512 or 4,096 rows, which have more ReLU inputs.

The job of the expected failure ends at 1.7e-7 with 22 bits. So that test can be made to pass, while 33 of the 92 jobs still miss.

### Which rounding matters

A float64 emulation in NumPy rounded one value at a time, at today's resolution. Jobs within 2e-3, of 46 per optimizer:

| Only rounded value | Bits | SGD | Adam |
|---|---|---|---|
| Features | 16 | 5 | 14 |
| Silo weights | 20 | 23 | 35 |
| Silo activations | 16 | 15 | 24 |
| Server inputs, relative to the row's norm | 15 | 1 | 7 |
| Server weights | 16 | 0 | 3 |
| Loss gradient, with dither | 8 | 0 | 0 |
| A row's gradient in the silo layers | 24 | 44 | 46 |
| The mantissa of Adam's inverse root | 11 | | 30 |
| All of them | 22 | 44 | 42 |
| All of them | 28 | 46 | 46 |

**Wrong guess: the forward pass decides.** With 24 bits there and today's loss gradient, no job met the tolerance: its noise moves the weights, and they switch the ReLUs.
With 13, 16 and 20 bits in the loss gradient and 24 elsewhere, 22, 71 and 86 of the 92 jobs did.

### The budget for 22 bits

| Value | Bits with today's limits | Available | Depends on the batch or the width | Limit in the patch |
|---|---|---|---|---|
| A cached feature | 1 + 13 + 22 = 36 | 32 | No | 511, from 8,192 |
| A silo layer's product | 15 + 22 + 10 + 22 = 69 | 62 | No: the limits are on norms | Activations 512, from 32,768; weights 256, from 1,024 |
| A logit without truncations | 22 + 26 + 26 = 74 | 62 | No | Truncations in place of fused layers |
| The last server layer's gradient sum, with 20 bits in the loss gradient | 26 + 18 + 20 = 64 | 61 | Yes | At 128 rows: the sum 4,000, from 257,000; a row 360, from 15,000 |
| Adam's inverse root | About 22 | A table with 11 | No | Unchanged, so Adam gains nothing beyond 22 bits |

Only the gradient sums gain from a small batch. The silo layers have one spare bit, and the variant with two more and generous servers met the tolerance in 33 of 92 jobs.

| Option | Assessment |
|---|---|
| Spare bits only | Ruled out: there are almost none |
| 22 bits with lower limits | Jobs that train today would be refused, 16 to 64 times sooner. Adam would still miss in 23 of 46 jobs, against float32's 4 |
| 22 bits with today's limits | Possible, and not built. It needs wider cached features, also in `predict` and ONNX, products in two words in every silo layer, a third server plan, and new protocols for Adam's root, the clip factor (1e-3) and the loss on shares (3e-4). The wide SGD update alone takes 23 rounds instead of 3. The result would still miss 2e-3 about as often as float32 |
| **Chosen:** keep the arithmetic | The second review has these figures |

## Second review

An independent review repeated the measurement on unseen seeds: 9001 to 9003 and 9011 to 9013 with batches of 32 and 128 rows, and 9004 to 9006 with 512.
A cell has the jobs within 2e-3 of PyTorch float64, and the largest distance.

| Run | 24 jobs with 32 or 128 rows | 6 jobs with 512 rows |
|---|---|---|
| Fixed point | 0; 0.15 | 0; 1.6e-2 |
| Float64, rounded once | 1; 9.4e-2 | 0; 1.9e-2 |
| PyTorch float32 | 24; 1.0e-3 | 3; 2.9e-3 |
| Fixed point, same signs | 24; 7.0e-4 | 6; 1.0e-4 |

The stated tolerances held. The benchmark job with seed 9001 ended at 2.1e-5 after 100 steps and 1.3e-4 after 1,000. At 28 steps of each of the 24 jobs, the gradient's error was at most 0.16 of its bound.

| Largest difference from float64 in the 24 jobs, on the training rows | Fixed point | Float64, rounded once |
|---|---|---|
| Loss | -0.25% to +0.12% | -0.79% to +0.20% |
| ROC AUC | 0.0004 | 0.0004 |
| One row's probability | 0.088 | 0.113 |

**Verdict: a limit of the precision, and no defect.**

- The cluster equals central training in the same arithmetic bit for bit, and every tolerance that the docs state holds.
- No operation is wrong. Fixed point ends about as far away as exact training from initial weights that differ by at most 8e-6, and its models are no worse.
- No fix would close the issue, which was the lack of a whole-run tolerance for every job. The first review assumed that float32's precision gives one. It does not: float32
  missed in 3 of these 6 larger jobs, and 24 fraction bits missed in 26 of 92. The expected failure would have passed with 22 bits while the issue remained, so it tested no promise.

Against the verdict: the size of the distance comes from this design's 16 fraction bits, and not from every arithmetic. With small batches float32 is usually 10,000 times closer, and
a user who compares weights or single scores with PyTorch sees that. No command warns of it. So the README's limits keep the figures, with float32's and the scores'.

The expected failure's job is now a case of `test_small_job_leaves_float64_only_through_its_own_sensitivity`. That test keeps 2e-3 for equal signs, bounds every switched input,
and now checks the gradient at 28 steps and the final loss within 0.6%. It does not assert the old test's 2e-3 for the free run, which fails and is not promised.
