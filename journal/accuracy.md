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
