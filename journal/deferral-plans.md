# Planning deferred steps

## Problem

A plan must always have `batch_size` rows, bound each debt and its repayment, and leave every debt
at zero after the last step. Silos must be able to check it, because an orchestrator that can give
one bank most of a batch exposes that bank's gradient to the others.

## Options

The first three were rejected on paper and not built.

| Option | Why not |
|---|---|
| Check a plan against inequalities | Leaves the orchestrator free inside them. `[4083, 1, 1, ...]` has 14 contributors |
| Take the earliest rows of the stream, with a cap per silo | Near the end, caps and a full batch can conflict. A bank with 70% of the rows that repays at 1.5 times its rate fills whole batches alone |
| Repay as fast as the other silos can fall back | The smallest of 14 banks would get up to half a batch, 23 times its usual rows, and be late again |
| **Chosen:** a plan is a function of the set of late silos, and silos recompute it | |

Two details make the chosen option work.

- A silo may get ahead only by the sum of half its scheduled rows over the coming steps. The
  schedule is known in advance, so this is exact even for a one-row silo, where a bound from average
  rates is not. A full batch then always exists, and debts end at zero.
- The late set is not in the plan, so the checker takes it to be the silos with no rows. That is
  sound only if removing a silo that gets nothing changes nothing. Largest-remainder rounding lacks
  this property and Sainte-Laguë rounding has it.

The per-silo repayment rate is a preference and not a guarantee: a silo that is ahead and out of
steps must fall back. The hard bound is that responsive silos keep half of their rows.

## Measurements

14 banks, batch 4,096, 200 steps. "Extra" is the peak above the schedule, in multiples of the silo's
average rows per step.

| Late bank | Late at steps | Steps deferred | Last step that starts with a debt | Its extra | Others' extra |
|---|---|---|---|---|---|
| Largest | 1 to 20 | 20 | 61 | 0.50 | 0.47 |
| Largest | 100 to 200 | 33 | 199 | 0.50 | 0.48 |
| Largest | 185 to 200 | 5 | 199 | 0.50 | 0.46 |
| Smallest | 1 to 20 | 20 | 58 | 0.50 | 0.03 |
| Smallest | 100 to 200 | 34 | 199 | 0.50 | 0.03 |
| Smallest | 185 to 200 | 5 | 200 | 0.50 | 0.03 |

1,000 random pause schedules, with one-row silos and batches of 1 to 200 rows, kept every bound.

A silo's time per step to check the plan and find its rows, over 60 million rows
(`benchmarks/data_loading.py`; under `defer` the largest bank is late for 20 steps in every 100):

| Silos | `wait` | `defer`, mean | `defer`, worst |
|---|---|---|---|
| 14 | 0.09 ms | 0.33 ms | 39 ms |
| 1,000 | 0.12 ms | 0.44 ms | 55 ms |

The first deferral has to compute the counts of the 400 coming steps, which would explain the worst
case. They are not kept up to date in advance, so a run without pauses pays nothing.
