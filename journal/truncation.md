# A cheaper exact truncation, and concurrent branches

## Problem

The optimizers consist mostly of truncations. The first one opened the masked word in full, and dealt
three full words beside the comparison: the mask's high part, its wrap term and the carry's mask.

## Change

Each server now shifts its own share. Two bits are then missing: the carry out of the shares' low
bits, and whether the shares' sum wrapped. Both are opened under masks in the same round. The wrap
is multiplied by `2**(63 - shift)`, so its mask is dealt with `shift + 1` bits, and the comparison
needs only `shift + 1` opened bits. The rounds and the results are unchanged.

Words per element, dealt and then sent by each server:

| Version | Shift 12 | Shift 22 | Shift 38 |
|---|---|---|---|
| Full words | 3.67, 1.11 | 4.33, 1.31 | 6.03, 1.55 |
| Local shifts, packed in 16, 32 or 64 bits (commit 9a244b1) | 1.92, 0.38 | 2.73, 0.81 | 5.03, 1.56 |
| Local shifts, packed to the bit | 1.89, 0.35 | 2.61, 0.69 | 4.65, 1.18 |

The last two rows include a better order of the comparison tree's levels, which saves 0.1 words at
shift 22. CPU time for all three parties was 1.0 to 2.2 ms per 11,008 elements in every version, on a
loaded machine: no difference showed.

## The comparison tree

Measured with 16, 32 or 64-bit packing. Each cell is rounds, words dealt, words sent by each server.

| Leaf bits, largest arity | Momentum SGD | Adam |
|---|---|---|
| 1, 2 | 15, 6.4, 4.5 | 37, 52.8, 50.8 |
| 2, 2 | 13, 5.9, 3.1 | 32, 51.5, 46.5 |
| 2, 4 | 9, 6.7, 2.8 | 24, 53.3, 45.7 |
| 3, 3 | 9, 6.9, 2.5 | 24, 53.8, 44.6 |
| 3, 4 (kept) | 8, 7.8, 2.4 | 22, 55.1, 44.3 |
| 4, 4 | 8, 8.2, 2.2 | 22, 57.2, 43.6 |

At 2.5 ms per round and 1 Gbit/s, one round takes as long as about five words for each of 65,793
parameters. So the fewest rounds win.

## Concurrent branches

Concatenating tensors shares rounds only among truncations with one shift. `Engine.gather` runs any
independent coroutines up to their next exchange and sends one message. The dealer must draw from the
streams in the servers' order, so it stops at the same points with empty messages.

It takes Adam from 54 rounds to 22 with the same words. It is not free: sequential branches took 21 ms
of CPU for all three parties and concurrent ones 27 to 30 ms, best of 25 on a loaded machine. Joining
nested branches' messages once, and not at every level, showed no gain above that machine's noise.
