# Bit-exact GELU, and the range of row weights

The sections before "What the port changed" describe commit 05ad4cc, which was never released. Their paths refer to that commit.

## GELU

`erf` differs between math libraries, NumPy has none, and ONNX Runtime 1.32 refuses `Erf` and `Gelu` in float64. The tanh form is not PyTorch's
default. So the normal tail is `exp(-a**2 / 2)` times a polynomial in `k / (k + a)`, fitted by weighted least squares. The largest error of the CDF:

| k | Degree 9 | 11 | 13 |
|---|---|---|---|
| 3 | 9e-11 | 1e-11 | 2e-12 |
| 4 | 4e-11 | **1.2e-12** | 3e-12 |
| 5 | 4e-11 | 2e-11 | 2e-12 |

`predict` and the ONNX graph evaluate that. Training interpolates in two integer tables built from it, with one C kernel, and is within 0.53 units
of 2**-16 of PyTorch for every input. The graph needs over 30 elementwise nodes per GELU, which triples an ONNX call of the benchmark model
(31 against 11 ms for 1,000 rows). A float32 `Erf` would be faster, and would give up the 1e-9 agreement with `predict`.

## Row weights

Scales are planned from the job, so the job must bound the weights. A class weight applies to rare rows, but a row weight for downsampling applies
to nearly all, so `max_weight` multiplies `gradient_scale` in full and earns no headroom.

My first version let the planner count those bits as it counts a class weight's, which keeps the plan without truncations. A test with weights
below 3 and the default bound of 16 failed. The table has the distance from PyTorch after 20 Adam steps, relative to the distance that training
moved, for six seeds, `pos_weight` 5 and 4 hidden server units.

| Plan | Distance |
|---|---|
| No row weights | 0.003 to 0.006 |
| No row weights, a deeper plan with truncations | 0.0006 to 0.008 |
| Row weights, counted like a class weight | 0.04 to 0.15 |
| **Row weights, not counted, so the plan truncates** | 0.002 to 0.06 |

With SGD, the chosen plan is at 2e-4 or less. Adam normalizes gradients that are below the resolution, so this tiny model stays further away than
without weights. It does not show in results: the card job with weights from 0 to 6 and 1,500 steps reached a validation average precision of 0.9330
in fixed point and 0.9335 in float64, over five seeds.

## Every model feature through the commands

`python benchmarks/model_features.py WORK_DIRECTORY [--size small]` runs the commands with one feature at a time, and checks that `local` gives the
reference's digest. The large job is 60 steps of the benchmark job on 1 million rows, which `predict` scores. The figures are one run at 9ea6dab, on 6
cores of a busy machine. `local` took 20 to 48 s for the training jobs and `predict` 6 to 13 s, which the load decided more than the feature.

| Feature | `reference` | ONNX Runtime, 1,000 rows on one thread |
|---|---|---|
| None, in two runs | 9.3 and 11.0 s | 11 and 9 ms |
| 7 bins, which make 512 inputs | 9.6 s | 19 ms |
| GELU in place of both silo ReLUs | 11.4 s | 30 ms |
| One added residual block | 10.5 s | 9 ms |
| `freeze_silo` | 7.3 s | |
| Row weights | 10.6 s | |
| Three validations, without and with `release_best` | 13.3 and 12.2 s | |
| `incumbent_score` | 11.4 s | |
| Evaluation of all rows with `steps = 0` | 20 s; 60 s with `local` | |

On 5,000 rows with the demo job, `local` took at most 8.1 s with any feature, and the other commands at most 2.3 s.

## What the port changed

### GELU

- The backward pass rounded to nearest, which erases a gradient of one unit wherever the slope is below 0.5. It now rounds through
  `SiloTape.encode_gradient`, so it has dither in the jobs in which the other layers do.
- The two interpolated tables and their C kernel became tables with an entry for each of the 917,504 inputs in [-7, 7). That needs no native
  code, and lowers the error from 0.53 to 0.5 units. It costs 5.5 MB in each process that runs a GELU. I did not time it against the kernel.
- ONNX uses the GELU that the export of PyTorch modules already had, so there is one such graph.

### Residual blocks

A warm start may add or remove dropout, which moves the indexes in tensor names. Its comparison and its renaming read only the outer layer
list, and the memory estimate would have missed a block's hidden activations. All three, and the parameter count, now descend into blocks;
`Job.iterate_silo_layers` yields the nested names. The comparison keeps the nesting, because a ReLU inside a block and one after it have the same tensors.

Neither layer changes the margin of the metrics' bounds. In the setting of [bins.md](bins.md#what-the-port-changed), two residual blocks reached
0.20 of the margin. Two GELU layers reached 1.13, with 2 of 20,000 rows outside, which a bank's warning reports. Like LayerNorm, neither has a
formula for its gradient's error; tests compare both passes with PyTorch.

### Row weights

- The float64 loss on shares needs the owner's order of operations. So the owner first multiplies the class weight by the row weight, in
  `combine_weights`, and `bce` and `focal` need no further operation on shares. `mse` needs one product: 8.6 KB of material per row.
  Weights below 2**-100 become 0, because a product on shares does not underflow.
- The bits of `max_weight` count as lost, which selects the dither and the truncating plan as a raised `gradient_scale` does. At most 8 bits may be
  lost, so the limit of `max_weight` fell from 10,000 to 256.
- The holdout's hash and the sample that finds training rows in a validation file omit the weight, so reweighting moves no row across the split.

The distance from PyTorch after 20 Adam steps, relative to the distance that training moved, for seeds 0 to 4 and weights from 0 to 2.7:

| Setting | Distance |
|---|---|
| No row weights | 1.2e-4 to 3.8e-4 |
| `max_weight = 3` | 3.0e-4 to 7.2e-4 |
| `max_weight = 16` | 4.3e-5 to 4.2e-4 |
| `max_weight = 256` | 1.8e-4 to 1.5e-3 |

Seed 7 with `max_weight = 16` gave 4.1e-3, above the 2e-3 of the other accuracy tests. My guess was the lost bits, and it was wrong: the distance
is 1.8e-5 after step 2, and 7.0e-4 after step 3, in which a rounding switches one row's ReLU. I first gave that job a tolerance of 2e-2. Now PyTorch
gets the fixed-point run's ReLU signs (`tests/support/relu_replay.py`), and the distance is 5.6e-5. The test also bounds the inputs whose sign changed.

## Why the first port was withheld

In eight jobs on real processes, `verify` matched, and `predict` was within 1.7e-5 of PyTorch. An independent test then found these faults in
commit 14da092 (`git diff 4ed505b 14da092` gives it as a patch). Distances are from PyTorch, relative to the weights' movement in training.

| Fault | Evidence | Cause |
|---|---|---|
| Tiny weights gave a wrong model | Weights of 1e-4: 0.088 with Adam; 0.62 with a private focal loss | The check read each file's largest weight, but the mean decides the gradient's size |
| All-zero weights gave an untrained model without a message | One run | That check exempted 0 |
| The private minimum of 100,000 rows counted rows of weight 0 | From reading | It read only the tables' sizes |
| Unexplained distances in private jobs | 0.10 for an Adam warm start; 0.019 for `mse` with 256 bins | The plan below, and [the rounding of bins](bins.md#distances-from-pytorch) |

### Totals over all banks

| Option | Assessment |
|---|---|
| Refuse each cell below `max_weight / 256` | Removes all three faults, and also weights of 0 and weights that decay with age |
| Check each file's mean | Refuses a valid table if one bank has small weights, and cannot count rows |
| Divide the weights by their mean | Changes the objective, and the range would depend on the data |
| **Add three words to the setup sum** | The training rows, those with at least `max_weight / 256`, and the sum of their weights. The banks learn two more totals |

The setup has committed when a bank sees the totals, so a refusal needs a new run. The servers never see them. So each bank checks the minimum
before its first step, for the step that its `[run]` table approves, and the servers cannot choose an earlier one while it is absent.

The servers now [cap the sum](bugs/weight-sum-counts-fraud-rows.md) before the banks receive it.

### The plan

Counting the bits of `max_weight` as lost did not always select the truncating plan, as I had assumed: `bce` with one hidden layer and
`max_weight = 16` kept the lazy plan, with 7 bits for a row's loss gradient where a job without weights has 11. My first guess was Adam's
resolution, but the wide update left the distances as they were. Now every job with row weights truncates, which gives 15 bits in that job. It costs
rounds and the fused layers; I did not time that. The table has a private 16-1 model, 20 Adam steps of 512 rows, and four seeds.

| Job, with `max_weight = 16` | Lazy plan | Truncating plan |
|---|---|---|
| `bce`, mean weight 1.35 | 1.5e-4 to 4.4e-4 | 6.6e-4 to 2.1e-3 |
| `bce`, mean 0.084 (lazy) or 0.064 | 2.1e-3 to 3.2e-3 | 4.7e-4 to 2.1e-3 |
| `focal`, the same | 4.5e-3 to 1.0e-2 | 4.6e-4 to 3.8e-3 |
| `focal`, mean 0.0013 | 0.22 to 0.38 | Refused |
| `bce` after a warm start from step 300, with equal ReLU signs | 2.4e-3 to 4.1e-2 | 1.2e-4 to 6.8e-4 |

The first row is worse, probably because the truncating plan's coarser inputs switch more ReLUs. The distance hardly depends on the mean any more.

Merging the integer loss on shares undid that gain: the `focal` and warm-start tests rose to 1.1e-2 and 2.3e-2. That loss keeps 30 bits below a row's
gradient limit, and the truncating plan's limit is 32 times what any row of `bce` with Adam can reach. Jobs with row weights and without a cut gradient now
lower the limit to twice the planner's least room. The table predates both changes.
