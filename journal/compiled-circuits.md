# Compiled circuits, and what a round, a sent word and a dealt word cost

This work was done on the unreleased commit 05ad4cc and then [ported](#what-the-port-changed). The figures before that section, and the
files in `experiments/`, belong to that commit's line.

## Problem

On `regional`, Adam's update took about 100 of a step's 260 ms, and SGD's 31 of 200. No integer could change.
A message trace of 6bd944d gave each round's size, transit and computation, for about 400 shards of 8,225 parameters:

| Part of Adam's update | ms | From |
|---|---|---|
| A round, whatever its size | 3 to 4 | Rounds of 2 to 8 KB, on two sets of machines |
| A word per parameter that each server sends | 0.7 to 1.1 | The round of 330 KB against those |
| All computation between a receive and the next send | 17 | 4 to 7 in a loop on one core |
| A dealt word per parameter | about 0.4 | 64 unused words: median steps of 279 and 282 ms, against 243, 306 and 258 |

So a round is worth about 4 sent words or 9 dealt words. The last row is noisy, but it is not near 0, although
material travels a step ahead. The profile was flat: 5,900 Python calls per party, mostly indexing of bit planes.

## Result

One of the main job's 8 shards, from `measure_parameter_cost`. Each cell is 6bd944d, then b54b534. The processor time
is the secondary server's, best of 300 on a loaded machine.

| | Rounds to the weights | Bytes dealt | Bytes between the servers | ms |
|---|---|---|---|---|
| Momentum SGD | 6, 5 | 93, 112 | 44, 42 | 1.66, 0.99 |
| Adam | 19, 17 | 473, 514 | 370, 344 | 7.4, 4.2 |

The gradient norm fell from 5 rounds to 4, and the clip factor from 16 to 14. On `regional`, in consecutive traced runs:

| Adam, median ms | 6bd944d | b54b534 |
|---|---|---|
| A shard's rounds until its weights | 98 | 83 |
| Their computation | 17 | 14 |
| The last weights arrive | 157 | 138 |

**Dealt bytes rose by 9% for Adam and 21% for SGD.** The rounds were bought with them.

## Each change by itself

| Change | Rounds | Dealt words | Sent words | In that trace |
|---|---|---|---|---|
| The squares' comparison opens its result in the root's round | -1 | +1.5 | 0 | The views arrive at 25 ms, not 30 |
| The same for the weights' carry | -1 | +1.8 | -0.1 | 11 ms for the truncation, not 14 |
| The same for SGD's three comparisons | -1 | +2.4 | -0.1 | |
| The lookup's circuit, rewritten and compiled | 0 | about +1.5 | about -1.5 | Its rounds' computation: 4.5 ms, not 8.2 |
| The squares decay after the weights are published | 0 | 0 | 0 | Two segments of 1.2 and 0.8 ms follow the weights |
| The clip factor's sums use dealt tables, and its cap `multiply_saturated` | -2 | | | |
| Circuits are compiled at start-up | | | | Otherwise 20 ms (SGD) or 160 ms (Adam) in each process's first update |

**The root's round.** A tree needed one round to merge its last nodes and one to open the result. For wires `x = X + a`
and `y = Y + b`, the product is `X * Y` plus terms in `x * b` and `a * y`. Those need no public part, so they can be
opened beside the wires, if the level below has its dealt tables multiplied by `a` or `b`. Nested, that gives any
arity at a quadratic cost. Dealt and opened bits per comparison, after the word's opening:

| Bits | Tree, 3 rounds | Groups of four 4-bit leaves, 2 rounds (kept) | Two groups, 2 rounds | No groups, 1 round |
|---|---|---|---|---|
| 22 | 66, 18 | 99, 14 | 99, 14 | 436, 35 |
| 35 | 116, 26 | 179, 23 | 209, 20 | 1,000, 78 |
| 48 | 187, 33 | 301, 29 | 419, 26 | |

The last column costs 13 more dealt words at 35 bits, which is more than a round. Row tasks keep the tree, whose
material is on the largest bank's uplink.

**The compiler.** A circuit is written once as polynomials in public bits and masks. Gaussian elimination finds the rows
to deal, so comparisons on one mask share their leaves without any code for it, and unused wires disappear. A
round is one draw, one call of `run_gates` and one message. With integers as bit sets for monomials, compiling took
160 ms; with sets of small integers, 110. With 8 views in one selection it took 11 s and dealt 22,000 bits,
so views are selected in pairs.

**The zero tests** used to compare `public - K` with the mask for each boundary `K`. Above a zero bit, each further bit is
zero under a condition on two adjacent bits of the operands. So one AND from the top, and the lowest bit itself, replace them.

## Measured and rejected

**Pipelined parts** (`experiments/pipelined-shard-parts.patch`). Two or three parts of a shard send their own messages,
so that one computes while another's message travels. The median shard gained at most 8 ms, and the last one nothing:

| Parts | Weights sent: first, median, last | Steps per minute |
|---|---|---|
| 1 | 67, 92, 130 | 217, 186, 209 |
| 2 | 62, 93, 128 | 215, 215, 220 |
| 3 | 61, 84, 127 | 222 |

The last shard is on the same pair of machines in most steps. Its rounds 2 to 5 also meet the 28 MB of the silo
sum that the workers send to the banks, and one of them then often takes 15 to 30 ms.

## Rejected by calculation

| Idea | Why not |
|---|---|
| Select the leading leaf before its borrows are known | 11 dealt and 0.6 sent words for a round, and a view with 64 bits needs a special case |
| Select the leaf and shift it in one round too | 21 dealt and 3 sent words for two rounds |
| One triple product of velocity, coefficient and polynomial | 11 dealt words for a round |
| Open the whole gradient once, in place of two estimates | 1.6 fewer sent words for 3.6 dealt |
| Open a product, or publish the weights, in the round that opens the operands | A server could evaluate the result for both values of its own share, and so learn the other factor |
| Expand the secondary's stream while it waits | AES is 10% of the update, and the words would have left the cache |
| Fused kernels for the word arithmetic | NumPy is 17% of the update, or under 1% of a step |

## Wrong guesses

- A dealt word was first costed at 0.25 ms, or at 0.1 ms if material really travelled in idle time. That would have justified
  three more trades of words for rounds.
- The pad test failed for the primary server at first. It removes whole draws, and one draw now pads rows that depend on each
  other in triangular order. It now also varies the rows of such a draw one by one.

## What the port changed

The circuits came without ADOPT and the integer loss, so the operations that only those use stayed behind.

- **Equal shifts.** `_get_share_bits` looked each offset up by its shift, so two roundings with one shift
  [gave a wrong result](bugs/equal-shift-truncations.md). One offset per rounding fixes that but breaks `truncate_twice`, whose two
  candidates share one estimate. So an operand now names its estimates' roundings separately.
- **The wide rules** had no counterpart in 05ad4cc. They keep their integers, and share the compiled carry through `Residual.subtract`.
- **The gradient is an argument** of `start_update`. Only ADOPT had rounds before the gradient, which needed a function that loads it.

Counts from `training/step_cost.py`, and from the test harness for the wide rules. Each cell is d26514a, then the port.

| Program | Rounds | Bytes dealt |
|---|---|---|
| The main job's SGD until the weights, per parameter | 6, 5 | 93, 112 |
| The same with Adam | 19, 17 | 473, 514 |
| Wide SGD, per parameter | 24, 23 | 141, 149 |
| Wide Adam, per parameter | 32, 30 | 828, 869 |
| A private step with `bce` and 128 hidden units, per row | 394, 394 | 32,255, 32,238 |

So the float loss on shares neither gains nor loses. The circuits were not timed by themselves after the port.
