# Testing the proof that nothing wraps

nn/server/scales.py argues by induction that no value wraps while every guard passes. Ordinary training
stays far from the bounds, so it cannot test that argument.

## Method

tests/unit/nn/test_scales.py runs the step's own programs on Python integers. An element that leaves its
range becomes 0, which is what would deceive a later guard. For each job, bisection finds the largest
weights and loss gradients that the real guards accept, and the test runs at and beyond them. One row
stands for a whole batch of copies, so a batch of 65,536 costs no more than one row.

Five planted bugs check the search. The first version drew every job and pattern at random and missed
one of them, a fused ring that is one bit too narrow: only 2 of the 12 jobs with a fusable shape were
fused, one with a batch too small to reach the bound. Each shape now also runs with its defaults, and
with rows that are aligned with the weights. That finds all five, including a gradient bound that is
10% too high.

The 48 jobs of the test and 320 more show no undetected violation.

## Two faults, both in the weight guard

**The induction had no base case.** The guard's squares cannot wrap because one update moves a weight
by a bounded amount. Nothing bounded the weights of a warm start. A weight of 65,536 is the word
2^32, its square is 0, and the guard passed. This was found by reading and then reproduced. A silo now
refuses initial weights above the limit.

**SGD jobs were refused without need.** SGD's worst-case update grows with the class weight and
shrinks with the batch size. The check dropped low bits until the worst case could be squared, and
refused the job once the rounding error reached the limit. Short of that, it enforced less than the
documented limit. The grid was 5 server shapes behind a cut of 512, `pos_weight` from 1 to 10,000 and
batch sizes from 1 to 65,536:

| Optimizer | Refused of 100, one rounded check | Coarse checks, then an exact one |
|---|---|---|
| SGD, lr 0.05, momentum 0.9 | 28 | 0 |
| SGD, lr 1, momentum 0.9 | 49 | 2, by the optimizer's own budget |
| Adam | 0 | 0 |

A coarse check now only proves that the squares fit, and an exact check enforces the limit. The exact
check bounds each weight, so the check on outgoing weights no longer needs a truncation. The
benchmark job needs no coarse check, and its digest is unchanged.

The refusal might have hidden a loss of precision. A job with batch size 8 and a shift of 16, which is above
every shift that was accepted before, reached a holdout loss of 0.236 in 300 steps, against 0.241 in
float64. `local` gave the reference's digest for it.
