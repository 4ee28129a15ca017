# A fraud cause that short runs can learn

The synthetic label must be nonlinear, so that the model's depth matters, and learnable in the
demo's 300 steps. Holdout average precision, from PyTorch float32 on the job's own batches (one seed,
14 banks; logistic regression was fitted on the holdout itself, which flatters it):

| Cause | Demo, 200,000 rows, step 300 | Logistic | Benchmark, 600,000 rows, step 999 | Logistic |
|---|---|---|---|---|
| The maximum of four nonlinear patterns | 0.46 | 0.07 | 0.004 | 0.014 |
| A linear trend plus the maximum of three | 0.70 | 0.35 | 0.08 | 0.19 |

The first guess was too hard: at 0.2% fraud and `pos_weight` 1, momentum SGD stayed at the base
rate for 1,000 steps. With the trend, the benchmark job is still improving at step 999 (0.02, 0.05,
0.08) but has not caught up with logistic regression. It is a job for timing; use the demo profile
to compare model quality.

## Other processors give other data

`synth` wrote other files on Zen 3 than on Zen 5, because NumPy and BLAS select their code by processor.
On one machine with AVX-512, hiding it from NumPy (`NPY_DISABLE_CPU_FEATURES`) changed the files of 50,000
rows, and `OPENBLAS_CORETYPE=Haswell` alone did not. Exact arithmetic would remove the difference, but would
change every recorded digest of synthetic data, so the docs say to copy the data.

That was measured on the unreleased commit 05ad4cc. The port took only the [advice](../docs/data-files.md).
