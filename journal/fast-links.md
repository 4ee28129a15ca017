# The 14-bank profiles on fast links

## Questions

`regional`, `mixed` with Adam and `constrained` miss their ratios. The emulator cannot rank them, so these questions need 22 machines.

1. Which messages set the step time of `constrained` and of Adam? Neither has been traced.
2. Which of `regional`'s two cycles can be shortened, and by what?
3. Do more parts per sum, a wider sum window and priority for slow banks' tasks help `continental` too? That needs 55 more machines.
4. Which ratios to 0.2.0 does the release have? `continental` and the 14-bank profiles run at the same time, on 90 machines that are not selected.

The method is that of [the slow banks' chain](tail-losses.md#method), which also answers the questions about Adam and `continental`.

## `constrained`

Each server is one machine behind one link of 1 Gbit/s. A round of 10 ms took 23 to 50, because that link was full. Megabytes that one server received per step:

| Messages | 0.2.0 | 1c9f098 |
|---|---|---|
| Rounds between the workers | 12.5 | 17.7 |
| Material and activations | 13.7 | 14.8 |
| The banks' terms | 10.9 | 9.5 |
| Between the coordinators, and masked shares | 3.5 | 3.5 |
| All | 40.6 | 45.5 |

So the loss came from replacing direct reveals by split ones, which [the port had noted as the first trade to try again](fixed-chain.md#what-the-port-changed).

| Variant, from about 495 ms | Run 1 | Run 2 | Kept |
|---|---|---|---|
| Direct reveals | -32 ± 17 | -47 ± 14 | Yes, if each server's workers share one host, for banks that are not slow |
| No narrow upload | -8 ± 16 | +13 ± 14 | No |
| Chunks of 96 rows | +14 ± 16 | | No |
| Larger banks' tasks compute first | | +21 ± 14 | No |

The price is a seed that both servers know. It exists only in attempts with direct reveals, and the key checks have their exception for it again.

## `regional`

Medians of a traced run of 100 steps, whose median step took 145 ms and whose quiet steps took 125:

| The largest bank's cycle | ms | From the distance | The rest |
|---|---|---|---|
| The sum has arrived, until the last activations leave | 12 | | The update and the forward pass |
| The activations reach the workers | 26 | 10 | 2.3 MB at 1 Gbit/s |
| The row tasks | 42 | 15 | A round takes 4 to 5 ms in place of 2.5, and six tasks share a worker |
| The last `u` arrives | 15 | 10 | |
| The backward pass, and the term's way to the workers | 24 | 10 | |
| The other banks' terms, and the sum's way back | 26 | 10 | The slowest of 14 banks is 13 ms later than this one |

No part dominates, and the largest bank was the last in only 24 of 88 steps. A bank with 315 rows and one process was last in 26, and one whose host withheld half a core in 10.
So the variants aimed at the banks' processes and at the workers' order. In one run of 600 steps with a base of 175 ms, none gained:

| Variant | ms |
|---|---|
| Direct reveals for all banks but the largest | -2.4 ± 3.5 |
| Larger banks' tasks compute first | +7.1 ± 3.5 |
| Routes of 110 rows, with a process for each | +3.4 ± 3.5 |
| Chunks of 64 rows | +2.7 ± 3.6 |

Whole runs with Reno in place of BBR were within the noise: the unchanged code made 235 and 290 steps per minute in that series, and the variants 294 to 369.

The links allow 112 ms. Against 0.2.0's usual 180, a ratio of 1.4 needs about 130, which only quiet steps reach.
The remaining 15 to 50 ms vary from run to run with the same code, and probably follow the time that the hypervisors withhold: a step crosses 10 hops, and waits at each for the slowest machine.
Fewer hops would need a comparison with fewer rounds, which [costs more material than it saves](adam-chain.md#what-each-resource-costs).

## The result

[The rates of 0.3.0](rates-of-0.3.0.md) have every pair of 351bef1.

| Profile | Required | 99aeb3e | 351bef1 | |
|---|---|---|---|---|
| `continental` | 2.3; 128 steps per minute for one night | 2.46 | 2.72; 101 per minute | The ratio is met, and the night is not. The links allow 135 |
| `mixed` | 2 | 2.05 | 2.22 | Met |
| `mixed`, Adam | 2.3 | 2.12 | 2.31 | Met, within the noise. The runs now have 100 steps instead of 40, which dilutes the slow first steps of both versions |
| `constrained` | No loss | 0.94 | 1.02 | Equal within the noise. The first three pairs gave 0.97, so four more were run, and all seven count |
| `regional` | 1.4, and 1.2 after the port | 1.13 | 1.16 | **Missed.** One run of five had a median step of 115 ms and a ratio of 1.41 |

A first series of Adam compared 100 steps with 40 of 0.2.0: 203, 201 and 201 against 93, 85 and 76. That favored the new code, so it was repeated with equal lengths.

**Next steps.** For `regional`, measure on dedicated machines, where variants of 3 ms can be seen, and let a second pair repeat a late task.
For `continental`, move work off a stalled server machine sooner: the weights need about 10 steps, during which a traced run had steps of 800 to 1,150 ms.
