# A fair comparison with federated averaging

A bank wants to know whether joining beats training alone, and whether the far cheaper federated
averaging (FedAvg) would do. docs/comparison.md has the set-up and the final tables. All figures are
holdout average precision over all rows.

## Tuning decides the result

One segmented seed, before any tuning (learning rate 0.05 and batch 128 in the banks, no server
momentum; central training at the demo's 0.1):

| Alone | FedAvg, 5 rounds | 50 rounds | 500 rounds | Central |
|---|---|---|---|---|
| 0.671 | 0.578 | 0.609 | 0.351 | 0.754 |

That table would have shown a gain of 0.14 to 0.40 over FedAvg, and it is false. With 500 rounds a
bank takes few local steps in a round, so it needs a far higher rate. Tuned, it reaches 0.846. So
every method now gets a local search on seeds that are not reported. The search stops at the first
local optimum, after 6 to 29 settings per method, so each figure is a lower bound.

## First attempt: the best settings on two tuning seeds

The search chose a rate of 1.6 for central training (0.853 on the shifted tuning seeds, against 0.020
at 3.2). On shifted seeds 1 to 5:

| Alone | FedAvg, 5 | FedAvg, 50 | FedAvg, 500 | duotrain | Central |
|---|---|---|---|---|---|
| 0.768 ± 0.017 | 0.784 ± 0.058 | 0.824 ± 0.027 | 0.861 ± 0.006 | 0.671 ± 0.365 | 0.668 ± 0.364 |

The spread comes from divergence, in float64 as in fixed point. FedAvg with 500 rounds beat duotrain
on 4 of the 5 seeds. On a segmented seed the weight guard ended duotrain's run, which crashed the
script. A refused run now scores 0.

## Second attempt: back off from divergence

Three tuning seeds, new evaluation seeds (11 to 20), a longer grid of rates, and one rule for every
method: halve the rate if twice the rate diverges on a tuning seed. The rule was chosen after the
first result, and it is not neutral, so the script evaluates both rates:

| Scenario and method | Best rate | Score | Half of it |
|---|---|---|---|
| Shifted, FedAvg, 50 rounds | 0.4 | 0.684 ± 0.235 | 0.792 ± 0.038 |
| Shifted, FedAvg, 500 rounds | 3.2 | 0.847 ± 0.016 | 0.828 ± 0.019 |
| Segmented, FedAvg, 50 rounds | 0.4 | 0.756 ± 0.028 | 0.735 ± 0.042 |
| Segmented, FedAvg, 500 rounds | 3.2 | 0.846 ± 0.016 | 0.837 ± 0.022 |
| Segmented, central | 1.6 | 0.649 ± 0.340 | 0.854 ± 0.021 |
| Segmented, duotrain | 1.6 | 0.256 ± 0.408 | 0.853 ± 0.023 |

The rule did not apply to the other methods. With the halved rates alone, duotrain would have led
500 rounds of FedAvg by 0.025 and 0.016. With each method's better rate it leads by 0.006 and 0.007,
and for the shifted banks that is within the noise (± 0.015 seed by seed). The docs give each method
its better rate. That choice uses the evaluation seeds, for all methods alike.

The two columns came from two runs: the halved rates from the script, and the best rates from its
`evaluate_seed` with the settings of the same tuning log.

## What it shows

- The gain over FedAvg depends on how often FedAvg may communicate. It is about 0.1 at 5 rounds and
  nearly gone at 500.
- Range checks make duotrain less tolerant of an unstable rate than float64. At 1.6 they ended six
  runs: five on a server weight norm above 16 and one on a silo's row gradient. Float64 scored 0.02,
  0.62, 0.75, 0.84, 0.87 and 0.87 on those seeds. A higher `precision.weight_limit` was not tried.
