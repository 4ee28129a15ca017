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
