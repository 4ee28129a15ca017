# What bounds a step with Adam

This work was done on the unreleased commit 05ad4cc and then [ported](#what-the-port-changed). The figures before that section, and the
files in `experiments/`, belong to that commit's line.

## Problem

The target for `fraud-team` on `regional` is 1.7 times 2c5c32f with the same integers, and 6bd944d made 1.35 times.
After the [compiled circuits](compiled-circuits.md), it was open whether more rounds should be traded for material.

## The trace

Commit 61ad8cf with a larger initial receive buffer, 50 steps of `fraud-team` with each optimizer on one set of machines.
Times are ms after the previous step's gradient: first, median and last message, each as the median over the steps.

| | Adam | ADOPT | Momentum SGD |
|---|---|---|---|
| The largest bank's activations arrive | 55, 69, 82 | 53, 66, 81 | 49, 60, 74 |
| Weights are sent to the siblings | 68, 90, 127 | 35, 47, 74 | 19, 29, 51 |
| `u` is sent to the largest bank | 151, 163, 183 | 111, 128, 160 | 90, 109, 137 |
| Its last loss gradient arrives | 217 | 193 | 167 |
| The gradient is summed | 233 | 208 | 186 |
| The coordinators' opening of the state: MB each way, and transit | 2.6, 61 | 3.7, 85 | 1.6, 47 |
| Steps per minute | 244 | 258 | 303 |

2c5c32f made 150 on these machines. With SGD the activations arrive after the weights, so a still cheaper update would gain nothing.

| Roofline of Adam's update | ms |
|---|---|
| 17 rounds of 2.5 ms, which the distance sets | 43 |
| 22 words per parameter each way, at 13 ms per MB on a path between two machines | 19 |
| Computation between a receive and the next send | 14 |
| Sum | 76 |
| Measured: the median shard, and the last one | 90, 127 |

So the median shard is within a fifth of what this protocol allows. The step waits for the last one, on the slowest pair of machines:
1.5 ms more per round is 25 ms over 17 rounds.

## What each resource costs

Variants alternated inside one run, every 6 steps with Adam and every 8 with ADOPT (`experiments/update-variants.patch` has a later form). Each has
about 50 steps. A figure is the change of the mean step without the slowest tenth, and its standard error is 5 to 10 ms.

| Variant | Adam, from 216 ms | ADOPT, from 190 ms |
|---|---|---|
| Four more rounds of one word | +15 | |
| 32 more dealt words per parameter | +10 | +8 |
| Two pipelined parts per shard | +13 | |
| Material dealt 30 ms earlier | +1 | -7 |
| The rest of the update waits until the worker's rows have their weights | +13 | 0 |
| Only the state's message to the coordinator waits | | -5 |
| The state is opened in 16 parts, 4 ms apart | +10 | +1 |
| The last two together | -8 | |
| A bound: no state is sent, opened or stored | -6 | -22 |

A round costs 3.6 ms and a dealt word 0.3 ms, so a round is worth about 13 words. The remaining trades need 10 to 13 words per round,
and some send more too. Together they would remove 4 rounds for 45 words and gain nothing measurable, so none was built.
Pipelined parts had seemed to gain 5% in separate runs, which was the machines' noise.

**Wrong guess:** that the coordinator's fsync stalls the workers on its machine. A regression of their messages' transit times showed
about 1 ms more during the write, and up to 4 ms more while the state's opening was in flight.

## Result

No change to the update was kept. The gain since 6bd944d comes from the compiled circuits and from the [shorter chain](fixed-chain.md).

| Commit | Adam, 80 steps | 2c5c32f, 50 steps, in turn | Ratio |
|---|---|---|---|
| 61ad8cf with a larger receive buffer | 243 | 150 | 1.62 |
| 4a54712, on other machines | 293, 249 | 119 | 2.46, 2.09 |

Each ratio rests on one run of 2c5c32f, and 119 is low for it. Against its usual 160, the last row would be 1.83 and 1.55.

## Next steps, by estimate

| Change | Gain | Cost |
|---|---|---|
| Run the last shard on a second pair too | Up to 35 ms | 4 MB more material for each such shard, and the pairs must agree on the winner's shares |
| Reveal the logits before `u`, so that the gradient does not wait for the largest bank's download of 3.5 MB | 10 to 20 ms | The private job's 64-bit products in every row task |
| Multiply the rows by each shard's weights as they arrive | 3 ms | Eight products per chunk in place of one |

## What the port changed

Nothing in this entry was code to port. [The circuits](compiled-circuits.md#what-the-port-changed) and
[the shorter chain](fixed-chain.md#what-the-port-changed) were ported, and give the same 17 rounds. ADOPT was not.
