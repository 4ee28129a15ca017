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

### The refusals: a real defect

With the default `gradient_scale` of 64, all 18 fixed-point runs of `adam-long-rare` were refused, one
before step 10,000. Seed 7 hit the server layers' limit on a row's loss gradient, and seeds 10 and 11
the limit on a row's gradient at the embeddings. All floating-point runs finished. The small model had
hidden this: at a scale of 1,024 it uses under 2% of every gradient limit.

Under Adam this model's activations keep growing. The median norm at the cut went from 28 at step
1,000 to 78 at step 4,000 in float32, and single rows reach about 10,000 in fixed point by the end. A
misjudged fraud row multiplies that by 1,000. A scale of a sixteenth of the class weight left such a
row a sixteenth of the range that it has in an unweighted job.

| `gradient_scale` | Refused, of the runs that ended | Peak use of the silo limit | Of the server limit |
|---|---|---|---|
| 64 | 18 of 18 | Exceeded | Exceeded |
| 256 | 4 of 9 | Exceeded | 60% |
| 1,024 (chosen for Adam and AdamW) | 0 of 16 | 47% | 10% |

The peaks came from a temporary wrapper around the checks. The compute budget ended before 9 runs at
256 and 8 at 1,024 did: all of seed 7 and two of seed 11. Those 8 were past step 10,000 and not refused
after 30 minutes, when most runs at 64 had been refused within 20. Four floating-point runs of seed 12
lack their last step too.

**The cost is resolution.** This is the distance from float64 after 10 Adam steps of 4,096 rows, as a
part of the distance that the weights moved (benchmark layers, `pos_weight` 1,000, one seed):

| Server layers | Scale 64 | Scale 1,024 |
|---|---|---|
| 512-128-1 | 1.7% | 7.6% |
| 256-512-128-1 | 5.5% | 16.6% |
| None | 0.9% | 3.7% |

Only the first row's cut has holdout metrics. The scale won because a refusal is final. SGD keeps the
sixteenth, since it is held to a distance of the weights. Not tried: separate scales for the two
limits. The silo limit binds first partly because a batch of 1,024 rows gets 2 more fraction bits, and
so a quarter of the range, than one of 4,096. A scale of 256 with those 2 bits given back might do,
but it would leave the server limit a margin of under 2.

### Results

Fixed minus floating point at the last step, with the 95% margin and the rank test's p. Bold is a miss.
`benchmarks/accuracy_report.py` prints each seed's range and the rank of run 0 from
`benchmarks/accuracy_runs/`, which also holds the runs at scales 64 and 256 and the control.

| Setting | Scale | Average precision | ROC AUC | Loss | Medians outside |
|---|---|---|---|---|---|
| `adam` | 1 | **+0.0016 ± 0.0009, 0.0016** | **+0.0002 ± 0.0001, 0.0003** | **-2e-5 ± 1e-5, 4e-5** | **4 of 15** |
| `adam-rare` | 64 | +0.0006 ± 0.0022, 0.43 | +0.0002 ± 0.0006, 0.43 | +0.001 ± 0.018, 0.11 | 0 of 15 |
| `adam-rare` | 1,024 | -0.0015 ± 0.0025, 0.20 | +0.0009 ± 0.0005, 0.006 | **-0.013 ± 0.009, 0.0003** | **1 of 15** |
| `adam-long` | 1 | -0.0002 ± 0.0037, 0.96 | -0.0002 ± 0.0006, 0.39 | +0.002 ± 0.003, 0.28 | 0 of 9 |
| `adam-long-rare` | 64 | **Refused** | | | |
| `adam-long-rare`, 3 of 4 seeds | 1,024 | -0.011 ± 0.011, 0.06 | -0.001 ± 0.005, 0.73 | +0.06 ± 1.0, 0.69 | 0 of 9 |
| `adam-small-rare` | 64 | +0.009 ± 0.025, 0.08 | +0.0004 ± 0.0012, 0.88 | +0.02 ± 0.09, 0.15 | 0 of 9 |
| `adam-small-rare` | 1,024 | +0.012 ± 0.017, 0.12 | +0.0007 ± 0.0008, 1 | -0.01 ± 0.08, 0.58 | 0 of 9 |

Every miss at the chosen scales is on the better side, and `adam-rare` passed before the scale grew.
The earlier largest shortfall was chance: run 0 of `adam-small-rare` seed 7 repeats its 0.178, below
all 30 floating-point runs, but the median of the 6 runs at that scale is 0.338 against 0.329.

### A flaw in the plan: 2**-24 is too small a perturbation

These controls were chosen after the results, so they explain a miss and do not remove it.

**Wrong guess: fixed point kills server units.** At step 3,000 of `adam-long-rare` at scale 64, 4 of 18
fixed-point runs had an average precision under 0.01, against 1 of 60 in floating point. In such runs
no hidden server unit is active for many fraud rows, so they tie at the output bias. Seed 11 was then
scored every 125 steps, on all positives and a fiftieth of the negatives:

| Runs | Mean average precision of steps 2,000 to 4,000 under 0.04 |
|---|---|
| float32, perturbed by a relative 2**-24 | 0 of 16 |
| float32, perturbed by an absolute 2**-16 | 5 of 16 |
| Fixed point, scale 8 | 4 of 7; another was refused before step 2,000 |
| Fixed point, scale 64 | 5 of 8 |
| Fixed point, scale 1,024 | 0 of 8 |

Finer gradients did not help, and float32 collapses too once it is perturbed as much as fixed point
rounds. The state is visible by step 1,000, when runs perturbed by 2**-24 are probably still on one
trajectory. Their range then understates the spread, and the rank test counts one outcome 30 times.
The fixed-point runs of a seed are not independent either, as they share the dither.

The same control for `adam` (`--control`, 8 float32 runs per seed) gives p = 0.19, 0.08 and 0.13, and
+0.0011 ± 0.0010 in average precision. Seed 9 stays outside, at 0.247 against 0.241 to 0.245, and that
is unexplained. A next plan should perturb by 2**-16 and take more seeds with fewer runs each.

### Third plan, committed before its runs

The stopped runs of `adam-long-rare` are repeated to their end, and judged by the first plan.

The first plan's rank test counted a seed's 6 fixed-point runs as independent, and they are not. The
two 1,000-step settings are therefore run on the new seeds 21 to 30, with one fixed-point run each:
run 0, which a user gets. Each seed has 2 float64 and 7 float32 runs. The perturbation stays at
2**-24, because the question is the spread between float32 and float64. The first plan's seeds count
too, with their run 0, so a setting has 15 independent trials. It passes if, for each of the three
metrics:

1. The rank test gives p >= 0.05 / 6.
2. The count of seeds inside the floating-point range is not below its expectation at that level,
   one-sided.

The first plan's misses stay on record whatever this gives.

### Results of the third plan

`adam-long-rare` is complete and passes: none of 24 runs was refused, every median is inside, and
average precision differs by -0.004 ± 0.009 (p = 0.55). The suspected shortfall of 0.011 came from the
missing seed and runs.

| Setting | Inside, of 15: average precision, ROC AUC, loss | Smallest p of these counts | Smallest p of the rank tests | Result |
|---|---|---|---|---|
| `adam` | 10, 11, 12 | 0.066 | 0.018 | Passes |
| `adam-rare` | 9, 7, 7 | **0.0006** | 0.032 | **Misses** |

The expectation was that both would pass. `adam-rare` shows no bias, but it leaves the range on both
sides. The guess that the gradient scale of 1,024 alone causes this was then tested on the new seeds:

| `gradient_scale` | Inside, of 10 (8 expected) |
|---|---|
| 1,024 | 6, 3, 4 |
| 64 | 6, 7, 6 |
| 8 | 5, 6, 5 of 9; one run was refused |

So the scale probably costs some of it, and finer gradients alone do not reach the expectation. The next
step has two parts. A loss scale that follows a public function of the step would keep 64 early and 1,024
late. And the products probably need more than 15 bits of the server weights, which takes the plan with
truncations or a lower `weight_limit`. Neither was built: each changes every Adam digest, so all
fixed-point runs above would have to be repeated.

### Fourth plan, committed before its runs

The candidate gives weighted Adam jobs the resolution of a `gradient_scale` of 64 with the row limits
of 1,024: see [gradient range](gradient-range.md). Other jobs keep their digests, so `adam` and
`adam-long` are not repeated. The candidate passes if all of these hold:

1. `adam-rare` passes the third plan's test on its 15 seeds.
2. `adam-rare` passes the same test on the new seeds 31 to 45, with 2 float64 and 7 float32 runs each.
3. `adam-long-rare` and `adam-small-rare` pass the first plan's test, with 6 fixed-point runs per seed.

The first plan's test of `adam-rare` is reported too, and so are the 30 seeds together. Neither is
judged. There is one candidate, and no seed is added afterwards.

### Results of the fourth plan

All three conditions hold. The earlier fixed-point runs at scale 1,024 are in `fixed-scale-1024.jsonl`.

| `adam-rare` | Inside: average precision, ROC AUC, loss | Expected | Smallest p of the counts | Of the rank tests |
|---|---|---|---|---|
| The third plan's seeds, at scale 1,024 | 9, 7, 7 | 12.7 | **0.0006** | 0.032 |
| The same with headroom | 9, 11, 13 | 12.7 | 0.018 | 0.15 |
| Seeds 31 to 45 | 10, 9, 12 | 12.0 | 0.061 | 0.79 |
| All 30, not judged | 19, 20, 25 | 24.7 | 0.010 | 0.42 |

| Setting | Refused | Medians outside | Average precision | Smallest p |
|---|---|---|---|---|
| `adam-long-rare` | 0 of 24 | 0 of 12 | -0.008 ± 0.012 | 0.40 |
| `adam-small-rare` | 0 of 18 | 0 of 9 | +0.012 ± 0.020 | 0.13 |
| `adam-rare`, first plan, not judged | 0 of 30 | **1 of 15** | +0.0005 ± 0.0026 | 0.056 |

The bias in the loss is gone. The one median outside is a ROC AUC of 0.97875 against a range that ends at
0.97874.

**The pass does not show that the two arithmetics are exchangeable.** Together the 30 seeds come close to the
threshold of 0.0083, and the emulation in [gradient range](gradient-range.md) predicts a distance about 1.2
times float32's for any 16-bit forward pass. More seeds would probably detect that. Removing it needs wider words.

The fixed-point runs were started twice. The first start ran nothing, because a committed link to the virtual
environment had replaced that environment. Seed 7 of `adam-long-rare` was already running, on the commit before the
norm check, which fused layers do not use.
