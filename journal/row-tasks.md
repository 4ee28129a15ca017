# Cheaper row tasks

## Problem

`benchmarks/row_tasks.py` runs one row task's three parties in a thread. At the released commit:

- A chunk of the main job (144 rows, 512-128-1) spent about half of its time in 11 matrix products.
- A task of `many-silos` (3 rows, 32-16-1) was all call overhead, and a step has 1,000 of them.
- Server layers 512-128-64-1 took 31 dependent rounds up to the cut gradient: 0.9 s between
  servers that are 60 ms apart.

## Result

Microseconds per task, as the minimum of 1 to 1.5 s of repetitions, in three alternating pairs on one
shared Zen 5. Other load raised some of the released commit's figures, so compare the best ones.

| Case | Party | Released | Now |
|---|---|---|---|
| Main job | Dealer | 2207, 2470, 1535 | 1133, 1182, 1235 |
| Main job | Primary | 2548, 2430, 1664 | 985, 1002, 1055 |
| Main job, AVX2 | Dealer | 7846, 4701, 3448 | 3012, 2600, 2707 |
| Main job, AVX2 | Primary | 9785, 5529, 4244 | 2866, 2501, 2627 |
| `many-silos` | Dealer | 261, 277, 271 | 155, 155, 156 |
| `many-silos` | Primary | 204, 216, 214 | 118, 118, 119 |
| 512-128-64-1 | Dealer | 3654, 3180, 3208 | 2566, 2551, 2838 |
| 512-128-64-1 | Primary | 4640, 3952, 4071 | 2929, 2976, 3204 |

| Counted | Main job, released | Now | 512-128-64-1, released | Now |
|---|---|---|---|---|
| Rounds up to the last reveal | 6 | 6 | 31 | 19 |
| Rounds with the range checks | 6 | 6 | 35 | 23 |
| Upload ahead, bytes per row | 2784 | 2608 | 15580 | 16547 |
| Upload during the step | 3456 | 3360 | 7200 | 7200 |
| Between the servers | 7752 | 7528 | 23929 | 23375 |

The main job's three products now take about two thirds of a server's task.

## What each change gained by itself

The first row compares two commits. The next three switch one change off, alternating in one process.

| Change | Case | Without | With |
|---|---|---|---|
| [Native comparison levels](comparison.md), and cached shapes at the dealer | `many-silos`: dealer; primary | 271; 213 | 166; 129 |
| [One product for `u`](fused-layers.md) | Main job, primary: AVX-512; AVX2 | 1226; 3223 | 1010; 2564 |
| [Narrow products](matrix-product.md) | The same | 1153; 2888 | 1010; 2564 |
| Subtracting and adding while packing | The same | 1048; 2552 | 1010; 2564 |
| The comparison's opening and offset in 37 bits | Main job, bytes per row: upload; between the servers | 3456; 7720 | 3360; 7528 |

Fused packing gains at most 4%, and nothing measurable on AVX2.

## Rounds of a hidden layer

Forward, a truncation (4 rounds), a ReLU (4) and a mask (1) became 5. The sign of the rounded value is
a higher bit of the same opened word, so the rounding's borrow is the lowest node of the sign's tree.
The rounded value is masked in the round in which the sign is opened.

Backward, a selection (1), a truncation (4) and a mask (1) became 4. The selection's opening serves
the truncation. Its carry needs a bit of `s * g`, which is `s` AND that bit of `g`. So `s` enters the
tree's root as one more node, for 16 dealt bits. Dealing the product of the two bit masks would take 64.

The aim was half the rounds, and the result is 61%. The remaining ones are, per pass, the opening, one
or two levels, the opening of the result bit, and the mask.

## Not built

- **Opening a bit and masking it in one round.** A server's result would depend on its own share and
  on a message that does not depend on that share. It could compute the result for both values of its
  share, and the difference is the peer's share. Skipping the mask would need the opened bit at the
  dealer, which knows its mask and so would learn the sign. This also rules out results that come
  out masked for the next product.
- **One level for the 35 and 44 bits of the forward signs** would save 2 of 19 rounds, for about 7 KB
  more upload per row on every link.
- **Dealing the comparison after the inputs** would fold the product's offset into the mask and save
  37 bits per element, but it moves 120 bits onto the critical path.
- **Revealing from both servers** saves a round. It leaves each server's outgoing bytes unchanged and
  doubles the bank's download.

## Small tasks at a worker

After these changes, py-spy put 22% of a worker's samples in the engine, with 60 silos of 4 rows on
average. Socket writes took 27% and the rest of `net/` 22%: a task exchanges six messages with the
peer. Running several silos' tasks in lockstep would join them, but one late silo would then hold up
the others. So `worker/peer_outbox.py` joins only what is sent in one iteration of the event loop.

With 100 silos, 300 rows per batch, one worker per server and 120 steps, the two workers' processor
time including start-up was 21.8 and 20.6 s without it and 18.2 and 18.6 s with it. The step rates
were 427 and 512 against 544 and 503 per minute, at a load average of 43 to 61, so they show nothing.
