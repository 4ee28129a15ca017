# A continued run's state changed in its conversion

[Continued runs](../continued-runs.md#independent-tests) that added `max_grad_norm = 0.01` ended up to 89% from PyTorch, because the
servers clamp the state to the new job's bound. Adam with ReLU was up to 7% off, for an unknown reason.

## The 7%

The guess was a ReLU that switches. But in six of the worst pairs of jobs, no ReLU had another sign at PyTorch's weights than at
duotrain's, and giving PyTorch the gradients at duotrain's weights changed no error by more than 0.1 percentage points. The weights with
the largest errors showed three causes:

| Change | Error | The weight | Cause |
|---|---|---|---|
| A finer unit: lower `gradient_scale`, lower `pos_weight`, `max_grad_norm = 1` | 6.9%, 4.8%, 3.5% | Its gradient was at most 2.4e-5, and 0 from the second run on | The conversion moved each velocity toward zero by about 240 old units, which is 1.4e-5 in the first two pairs. The opposite change of `gradient_scale` gave 0.3% |
| `weight_decay`, `eps`, with no conversion | 2.1%, 1.8% | Of the one unit that had a row with a pre-activation of 1e-6 or -1.3e-5 | A ReLU switch within the rounding of the forward pass, which any run can have. Forcing that one sign in PyTorch gave 5.5e-5 and 2.0e-4 |
| `max_grad_norm = 0.01` removed | 1.9% | Its gradient was 6.6e-7 | The new job's unit is 3e-8, so this is its ordinary rounding |

## Options

| Option | Assessment |
|---|---|
| Plan the new job for the earlier bound | Exact, but workers and dealers plan from the job alone, so it needs a job key, and the job loses the precision for which one sets `max_grad_norm` |
| Refuse every lower bound | It also refuses SGD and clipped jobs after `freeze_silo`, and any lower `weight_decay`, which move the bound by a rounding term or a worst case |
| **Chosen:** refuse a clipped job whose bound is below the earlier job's largest gradient, and a finer unit for Adam | Adam's shrinking of the velocity is deleted |

Without clipping, SGD and ADOPT still clamped to a lower bound, until that was [refused too](continued-run-clamps-momentum.md).

Test: `test_state_that_a_conversion_would_change_is_refused`.
