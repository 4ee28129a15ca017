# Fewer rounds and bytes in the optimizers, with the same integers

## Problem

The update lies between a step's gradient and the next step's weights. For one of the main job's 8
shards (8,225 parameters), `benchmarks/optimizers.py` counted 11 dependent rounds with SGD and 25 with
Adam at 2c5c32f. Between organizations a round costs about 3 ms, and a word per parameter about 0.7 ms.
Adam also sent 45 words per parameter each way. So the order was rounds, then the servers' bytes, then
dealt bytes, which go out ahead of the step. No stored or exported integer could change.

## Result

Each cell is 2c5c32f, then now. Words are per parameter, and the counts are deterministic.

| Program | Rounds | Words dealt | Words sent by each server |
|---|---|---|---|
| Main job's shard, momentum SGD | 11, 6 | 8.6, 10.9 | 3.9, 3.8 |
| Main job's shard, Adam | 25, 19 | 57.3, 65.3 | 45.1, 27.0 |
| Gradient norm | 9, 5 | 5.8, 7.7 | 3.6, 3.7 |
| Clip factor (words in total) | 23, 16 | 3,994, 5,759 | 2,404, 1,268 |
| Clipped SGD, after the factor arrives | 13, 6 | 10.7, 13.1 | 3.5, 3.9 |
| Clipped Adam, after the factor arrives | 27, 18 | 57.1, 66.6 | 44.6, 26.8 |

In both versions, one of a shard's measured rounds only masks the old weights, which need not wait for
the gradient. So the chain from the gradient fell from 10 to 5 rounds with SGD, and from 24 to 18 with
Adam. The figures include the [native comparisons](comparison.md), which alone took the gradient norm
to 8 rounds.

The goal was to halve each figure. It holds for SGD's rounds only, and **dealt words rose by 14% to
27% for a shard**: nearly every round was bought with them. Dealt words plus both servers' words fell from 147 to
119 for Adam, and rose from 16.4 to 18.5 for SGD. No wide-area run timed these changes by themselves.

CPU time of one update of 8,224 parameters, in ms, best of 60, alternating on a machine with a load
of about 25 on 32 cores:

| | 2c5c32f, dealer | Now, dealer | 2c5c32f, each server | Now, each server |
|---|---|---|---|---|
| Adam | 6.0, 3.9, 4.0 | 3.6, 3.1, 3.1 | 12.6, 8.4, 9.3 | 7.1, 5.2, 5.6 |
| SGD | 0.68, 0.42, 0.41 | 0.45, 0.39, 0.39 | 1.8, 1.0, 1.1 | 1.4, 1.0, 0.9 |

At a load of 58, equal runs differed by a factor of 2, and two of three pairs showed no gain.

A server's traced peak during Adam's update fell from 913 to 550 bytes per parameter, without the
dealt words. SGD's rose from 109 to 197. With `duotrain local`, 2 workers per server and a hidden layer
of 1,024 in place of 16 units, one server's peak resident memory grew by 1.5 to 2.1 KB per parameter at
2c5c32f and by 0.8 to 0.9 KB now. That includes the coordinator, and so the new data path's gain.

## Each change by itself

Differences in rounds, words dealt and words sent, with only that change switched.

| Change | Program | Rounds | Dealt | Sent |
|---|---|---|---|---|
| `truncate_twice`: the second truncation starts on the first one's estimate | SGD | -4 | +2.5 | +0.4 |
| `square_truncations`: the estimates are masked while their carries are compared | Adam | -1 | +2.0 | 0 |
| `truncate_each`: one opening and one wrap for several shifts | Adam | 0 | -0.6 | -0.4 |
| `multiply_extended`: the wrap enters the product as a dealt term | Fused layers | -1 | +1.0 | -0.3 |
| The lookup's circuit in three stages, and products of signed rows | Adam | -3 | +6.8 | -16.4 |
| Overlapping windows open each bit once | Adam | 0 | 0 | -0.8 |
| The leading block is found beside the borrows | Adam, clip factor | -1 | +0.3 | +0.5 |
| The gradient is scaled and masked before the clip factor is loaded | Clipping | -4 | 0 | 0 |
| All limbs come from one `truncate_each` | Gradient norm | -3 | +1.3 | +0.4 |
| The factor's cap shares the tree of its truncation | Clip factor | -1 | | |

**Estimates.** A truncation's local shift is ready after one round and lacks one carry bit. SGD's
residual is linear in it, so the servers compare both candidates against one mask, and the carry picks
one by a product of two opened bits. If the two shifts add up to less than 63, the wrap cannot reach
the compared bits, and both operands are opened in the same round.

**Signed rows.** XOR shares of a one-hot index give a table row times a secret sign. The old code
opened the sign and the row, multiplied, and opened the product: 15 words in two rounds. The dealer
made both shares, so it knows the sign and multiplies it into the Beaver terms: 6 words in one round.

**The circuit.** The old one ran binary scans over 96 bits. The new one merges four nodes per round.
`x < K` is `[P < R] XOR [P - K < R] XOR [P < K]` for `x = P - R`, and `P - K` differs from `P` only
by public borrows, so the zero tests reuse the subtraction's leaves.

**Kernels.** Before them, the table sums were 11% of all three parties' samples, the row swaps 4% and
the leaves and gates about 13%. After them the table sums are 4%. AES is now the largest entry, at 13%,
and about 2 ms per server is Python's fixed cost.

## Measured and rejected

| Variant | SGD | Adam | Gradient norm | Why not |
|---|---|---|---|---|
| As built | 4, 8.8, 2.1 | 17, 62.8, 25.3 | 5, 7.7, 3.7 | |
| Leaves of 6 bits and groups of 6, for one level at 35 bits | 4, 9.9, 2.0 | 16, 70.9, 25.0 | 5, 7.9, 3.2 | 8 dealt words for one round |
| The cheapest trees, of up to three levels | 5, 8.2, 2.3 | 20, 59.7, 26.0 | 6, 5.5, 3.5 | 3 rounds for 3 dealt words |
| One tree for all limbs, even with a further level | The same | The same | 6, 5.5, 3.5 | A close call; rounds come first |

## Rejected by calculation

None of these was built.

| Idea | Why not |
|---|---|
| One triple product of velocity, coefficient and polynomial | 8 more dealt words for one round |
| Open the small table values in narrow rings | 2.6 fewer words each way, and 5.2 more dealt for their wraps |
| Select the leading block and its leading bit in one round | 1.5 more words each way |
| Take the decay's two borrows from the lookup's circuit | 1.8 dealt words, for an optimizer that depends on the circuit's wires |
| Publish the weights in the round that opens their carry | Sending both candidates reveals the carry's mask |
| Tell the servers whether two tables' signs agree | The secondary knows both pads, so that bit depends on the secret indexes |

## Wrong guesses

- Shared openings looked like the main gain. They saved 0.4 of Adam's 43 words: most went into the
  lookup's word products and bit wires.
- Moving the decay of `squares` off the chain gains nothing. It already ran beside the lookup.
- Finding the leading block a round earlier was first costed at 3 to 4 words, as a product of group,
  block and data wires. Testing whether a group's upper blocks are 0 or 1 before the borrows are known
  made it 0.8.
