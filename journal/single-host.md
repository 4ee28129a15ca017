# Speed on one machine

## Result

Commit 4b64f27 is 0.93 to 0.97 times as fast as `baseline` on one machine, in alternating runs. The
expectation was that a third fewer bytes would also be a third less time. Packing, twice as many
chunks and more small messages cost what the bytes save. An earlier series, with another job running
beside it, gave 628, 780 and 819 against 823, 827 and 852, and SPU 67, 63 and 66.

## Profile

All node processes on Zen 5, 13.6 of 32 cores busy: Python 29%, native kernels 22%, NumPy 14%, the
kernel 13%, AES 11%, libc 8%. No function but the matrix product (15%) and the interpreter loop (10%)
has more than 6%. On Zen 3, 44% of the machine is idle.

A message trace showed 39 ms between the last sum and the release. The coordinator was sending the
banks their halves and relaying the next step's weights while the commit's messages waited. It now
relays the weights after the parent's commit, and yields between the banks. Together with earlier
prefetch, that gave 1,013 and 919 against 722, but not in alternation, and the host's own speed
drifts by a fifth within minutes. The table has the fair comparison.

## Variants

80 steps, one run each, in this order:

| Variant | Steps per minute |
|---|---|
| As committed | 804 |
| Material sent after the sums | 821 |
| Chunks of 320 rows | 833 |
| Both | 874 |
| Weights relayed before the parent's commit | 692 |
| An interpreter switch interval of 0.2 ms | 830 |
| Rare garbage collection | 815 |
| 2 update tasks in place of 6 | 851 |
| 6 workers, 4 workers | 807, 704 |
| As committed | 830 |

Without silo snapshots, 200 steps gave 846 against 807. On Zen 3, three runs each: chunks of 320
rows 457 to 501, of 140 rows 494 to 519; routes of 170 rows 464 to 494; 12 workers 431 to 488; 5
workers 436 to 477.

Large chunks with late material would bring back the baseline's rate here. They lost 2% to 6% each
on real links, which are the main job, so they were not taken, and there is no switch for loopback.

## A drop that was the machine

Commit 5cb3d21 had given 767 to 898, and 164 to 167 with 1,000 silos. On another Zen 5 machine, commit 80cf1d2 gave 594, 557 and
624, and 122 to 130. Wrong guess: another job on 4 of its cores. Without that job it gave 568 to 596. Controls, in turn:

| Machine and job | Commit 80cf1d2 | Control |
|---|---|---|
| That machine, with the other job | 594, 557, 624 | `baseline` 589, 580, 554; SPU 51, 57, 55 |
| That machine, idle | 596, 568, 583 | `baseline` 580, 553, 555; SPU 46, 48, 47 |
| That machine, 1,000 silos | 101, 118, 113 | Commit 5cb3d21: 97, 109, 115 |
| Zen 3 | 550, 563, 546 | `baseline` 518, 524, 528; SPU 51, 51, 50 |
| Zen 3, 1,000 silos | 133, 140, 142 | Commit 5cb3d21: 132, 129, 139 |

`baseline` and SPU fell by as much, from 811 to 854 and from 64 to 67. The machine had 7% to 8% steal time, and the matrix product of
20-bit words reached about 30 GMAC/s on one core with the others idle. So the code did not regress, but the required 600, and
the goal of 150 with 1,000 silos, hold only on a Zen 5 machine whose host is not busy.

## Next steps toward 1,200

The roofline is about 1,900. Half of the cores wait because silos and workers take turns, so the step
needs to be pipelined more deeply, with less Python per chunk: one native call for a comparison
level, and fused elementwise passes in the silo layers. The coordinator spends about 5 ms per step
on relaying weights and 10 ms on the banks' halves; [threads did not help](update-latency.md).
