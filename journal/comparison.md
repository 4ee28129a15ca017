# The comparison circuit

## Problem

The benchmark step has 524,288 ReLUs. The starting design compares 64 bits with a binary tree: 6
rounds of 2.5 ms, and more material per ReLU than any other operation.

## Options

The row scaling of [overflow](overflow.md) bounds a pre-activation by 2^36, so 36 bits are compared.
These figures are counted from the circuits, per element, and include the opening of the result.

| Leaf bits, tree | Dealt bits | Opened bits | Rounds |
|---|---|---|---|
| 2, binary | 88 | 51 | 6 |
| 3, binary | 106 | 33 | 5 |
| 3, arity 4 then 3 (the baseline) | 155 | 26 | 3 |
| 3, arity 3 then 4 (kept) | 131 | 27 | 3 |
| A distributed comparison function | about 4,600 | 0 | 0 |

A leaf needs no round, because the dealer shares the AND of every subset of its mask bits. A group
of nodes works the same way on opened wires. Its cost doubles with each wire, so the first version,
which put the widest groups on the level that has the most groups, was the wrong way round.

Dealt bits go out a step ahead on an uplink that is idle then, whereas every round is on the
critical path. So the fewest rounds won. [Truncation](truncation.md) has measurements of the same
choice for the optimizer. On a link where the uplink is the limit, 2-bit leaves would save 0.7 KB of
a row's 6.2 KB; that was not measured.

Everything runs on bit planes in NumPy, with one native transposition. The circuit was 0.7% of a
worker's samples in a profile, so it has no kernel of its own.

The mask's bit at the sign position is not dealt. The dealer adds it to the mask under which the
result is opened.
