# Distance from float64, and the setting that misses the tolerance

## Problem

The benchmark job is about 7 times inside the tolerance after 100 steps and 13 times after 1,000.
With 0.02% fraud and `pos_weight` 1,000 at the same `lr` of 0.05, it was 4.3e-2 from float64 after
100 steps, 200 times the tolerance. Float32 was at 1.2e-5.

## What was tried

Relative L2 distance from PyTorch float64, on 500,000 rows.

| Variant | Step 10 | Step 100 |
|---|---|---|
| Default scales | 5.3e-5 | 3.7e-2 |
| Server plan with truncations: 10 more bits of loss gradient | 5.3e-5 | 4.7e-2 |
| `gradient_scale` 4 in place of 64 | 8.8e-6 | 7.4e-3 |
| 22 in place of 14 bits for the silo's row gradients | 5.3e-5 | Refused |
| PyTorch float32 | 7.0e-7 | 8.2e-5 |
| Float64 from features with 16 fraction bits | 1.4e-6 | 7.4e-5 |
| Float64, initial server weights moved once by up to 2**-17 (two runs) | 6.6e-5 | 1.1e-2, 1.2e-2 |

**First wrong guess: the silo's gradient rounding.** The third row suggested it, but 8 more silo bits
left step 10 unchanged. The last row shows the cause: a single 16-bit rounding of the weights is
amplified as much in float64. One fraud row has a thousand times the weight of another row, so one
ReLU that changes sign on it probably moves the whole run.

**Second wrong guess: the dither of the loss gradient.** From one state, a step's update has an error
of 1.4e-4, beside a norm of 0.2 in a batch with a misjudged fraud row and 9e-4 in others. The plan with
truncations lowers the error to 2.5e-5, so it was tried for all large class weights. Whole runs did
not gain: after 100 steps on 1 million rows it gave 2.9e-2 against 4.3e-2 at `lr` 0.05, and was worse
at `lr` 0.001, 4.0e-5 against 4.9e-6. Its inputs have one bit less. The change was reverted.

## The refusal

On 1 million rows the fixed-point run was refused near step 855 by the server weight limit of 16,
while the largest unit norm in float64 stayed at 1.2. That looked like a defect, but is not one:

- At the two steps that started the divergence, the mean silo gradient had norms of 56 and 295, beside
  a usual 0.3. Float64 from the same weights gave the same gradients within 6e-5 and 4e-6.
- Five float32 runs from initial weights moved by up to 2**-17 ended with largest unit norms of 1.0,
  1.0, 4.1, 8.4 and 9.2.

So the limit stays. At `lr` 0.001 the same data meets the tolerance at both steps. Meeting it at 0.05
would need weights and activations near float32's precision in every product, hence a truncation
after each server layer, for a training that diverges in float32 too.

## Mean squared error

The plan without truncations counted `gradient_scale` as resolution. That is right for class weights,
which enlarge the gradients that dominate a step, but regression errors shrink as training converges,
and they were rounded to 1/16 of the row's activation norm. Such jobs now take the plan with
truncations. For a 4-8-4-1 model at batch size 512:

| Plan | Step 1 | Step 20 |
|---|---|---|
| Without truncations | 6e-6 | 6e-3 |
| With truncations (chosen) | 9e-7 | 8e-4 |

## Tests

At batch size 32, a LayerNorm run was at 2e-5 for 13 steps and jumped to 2e-4 in the next, as a ReLU
that changes sign would cause. The per-feature tests therefore use batches of 512, and limit the error
to 0.2% of the distance that training moved the weights. Mean squared error is the closest, at 0.13%.

## Is Adam in fixed point biased?

Average precision was inside the floating-point range in 2 of 8 runs. That settles nothing: each range
came from 4 runs, so an exchangeable fifth falls outside 40% of the time, one holdout had 72 positives,
and the 30,000-step runs used a 16-32-16-1 model.

### The plan, committed before the runs

`benchmarks/accuracy_adam.py` defines the settings. Run 0 of each arithmetic starts from the job's
initial weights, and the others from weights with a relative error of up to 2**-24.

| Setting | Seeds | Fixed point | float64 | float32 |
|---|---|---|---|---|
| `adam`, `adam-rare`: 1,000 steps of 4,096 rows | 7, 8, 9, 10, 11 | 6 | 4 | 26 |
| `adam-long`, `adam-long-rare`: 30,000 steps of 1,024 rows | 7, 10, 11 | 6 | 4 | 16 |
| `adam-small-rare`: the earlier largest shortfall, on the same data | 7, 8, 9 | 6 | 4 | 26 |

The first four use the benchmark layers with embeddings, and holdouts with about 2,000 or 400
positives. A long run takes 15 to 27 core-minutes, which limits their batch size, seeds and run counts.

The metrics are average precision (primary), ROC AUC and the loss, at the last step. Steps 3,000 and
10,000 of the long runs are reported, but not judged. A setting passes if all of these hold:

1. No fixed-point run is refused.
2. **Range.** For each seed and metric, the median of the fixed-point runs lies inside the range of the
   floating-point runs. The count of single runs inside is reported beside its expectation,
   (n - 1) / (n + 1) for n floating-point runs, and so is run 0, which is the one that a user gets.
3. **Bias.** For each metric, a two-sided permutation test of the ranks, stratified by seed, gives
   p >= 0.05 / 15 (5 settings times 3 metrics). The mean difference is reported with its 95% interval.

If the numerics change because of these runs, both versions are reported, and the new one must also
pass on seeds that the diagnosis did not use.

### Second plan, committed before its runs

The fixed-point runs of `adam-long-rare` are being refused by gradient limits: 17 of 17 so far. The
candidate is a default `gradient_scale` with Adam of the largest class weight, 1,024 in place of 64.
It is judged as above on every setting with `pos_weight` 1,000, against the same floating-point runs,
and on the new seed 12 of `adam-long-rare`. The fallback of 256 runs on seeds 7, 10 and 11.
