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

## Later: native levels and a planned tree

Under cProfile, the circuit and its callees took 16% of the row programs' time at 144 rows, and 28% at
3 rows, where each NumPy call works on single words.
Each level is now one call into `native/comparison.h`, for the dealer and for a server.
[Row tasks](row-tasks.md) has the times.

Three changes cut the dealt bits:

- A group's `less` is `l3 ^ e3 (l2 ^ e2 (l1 ^ e1 l0))`. Terms with the same public coefficient are
  dealt as one sum: 11 bits in place of 15 for four nodes, and 4 in place of 5 for three.
- Nothing reads `equal` of a subtree that starts at bit 0, so it is neither dealt nor opened.
- Leaves and groups have uneven sizes, with no padding. `comparison_tree.py` searches the even
  splits and counts a round as 48 bits per element. It takes under 1 ms per bit count.

| Compared bits | Levels, before and after | Dealt bits now | Opened bits now |
|---|---|---|---|
| 16 | 2, 1 | 71 | 6 |
| 36 | 2, 2 | 120 (before: 131) | 25 (before: 26) |
| 63 | 3, 2 | 273 | 42 |

Counted and rejected for 36 bits:

| Option | Dealt | Opened | Why not |
|---|---|---|---|
| One level: 6 leaves of 6 bits | 435 | 10 | Adds 5 KB to a row's upload of 6 KB, for one round |
| Three levels: 2-bit leaves | 93 | 44 | Saves 7% of the upload, but costs a round and 8% more between the servers |
| Put each group's constant term into the next level's mask | 116 | 25 | 1% of the upload |
