# What the attempts of one step may differ by

## Problem

A server and a dealing bank together can learn the sum of an aborted attempt. With the `defer`
policy, an attempt with rows (3661, 156, 144, 135) could be retried with (3796, 156, 144, 0). The
first bank subtracts its own rows from the difference and has the fourth bank's term. The number of
plans per step had no limit either. With 14 banks and 4,096 rows, naming 11 banks late gave the
legal batch 3567 + 266 + 263.

## Options

| Option | Outcome |
|---|---|
| One plan per step | On paper: the first step of every pause would wait for the whole pause |
| A fixed limit of half a batch per bank | On paper: with shares of 48, 24, 16 and 12%, the second bank could never be deferred (63%) |
| Compare a plan only with those that were attempted | On paper: the plan without late banks could become illegal, so an orchestrator that has lost its history could not finish the step |
| **Chosen:** two stateless bounds, and at most two deferred plans per step | |

The stateless bounds need no disk, so they hold after any restart:

- Beside each bank, the others keep at least half of their usual rows.
- In the difference from the plan without late banks, the rows outside the two largest terms (the
  victim's and the colluder's) are at least 1/8 of the largest term. 1/4 would put a bank with 60%
  of the rows, filling in for one with 20%, exactly on the limit.

The history applies the second bound between deferred plans. It refuses, for example, "a is late"
followed by "b is late" for banks of equal size. It stores only deferred plans, so a run without
pauses writes nothing. A refusal is not final, because a restarted orchestrator cannot know better.

## The plan function

The bounds alone would turn some deferrals into waits. The guess was that this happens during
repayment, when the old function gave the late bank's rows to the debtor first. That was mostly
wrong. The real case is a bank with one or two rows, which the largest bank alone replaced. The new
function starts from the plan without late banks and spreads the missing rows. If fewer than 8 are
missing, the largest bank also defers up to 8.

Plans that break the difference bound, for one late bank. Up to 14 banks: each bank late in each of
the 50 steps after each bank's absence of 20 steps. 1,000 banks: each bank with rows in step 1.

| Banks | Cases | Old function | New function | New waits |
|---|---|---|---|---|
| 4 | 800 | 4 | 0 | 0 |
| 6 | 1,800 | 0 | 0 | 0 |
| 14 | 9,800 | 0 | 0 | 0 |
| 1,000 | 694 | 284 | 0 | 0 |

Over all sets of up to 11 late banks among 14, in step 1, the legal sets fell from 14,573 to 14,044,
and the largest bank's rows from 3,567 to 2,675. A replay accepts the old function's plans too; a
1,000-step schedule of it with 400 deferred steps replays.

## More than two deferred plans

A step that has used both plans waits for a further absent bank, which gave most long gaps of the [long runs](long-runs.md). So the limit was raised as a trial, with the difference bound unchanged.
A server with a bank can form any linear combination of a step's sums, and that bound covers only pairs. A rank test found the steps in which a combination, less one bank's rows, has rows of exactly one other bank.

Each case drew 300 sequences of absences in step 1, with 250,000 rows and a batch of 4,096. The cells count the isolating sequences among those that used every plan.

| Deferred plans | 2 | 3 | 4 | 6 |
|---|---|---|---|---|
| 14 banks | 0 of 281 | 0 of 238 | 0 of 208 | 0 of 140 |
| 140 banks | 0 of 297 | 0 of 274 | 0 of 244 | 0 of 191 |
| 1,000 banks | 0 of 299 | 0 of 220 | **1 of 144** | **1 of 57** |

With four plans, the absences {353}, {102, 353}, {102, 801} and {801, 991} show rows of bank 11 to bank 991, although every pair meets the bound. So the pairwise bound does not allow an unlimited count.
Plans from the subsets of three banks isolated nobody, in 4,352 sequences of two and 3,676 of three. That search proves nothing for three plans, which would disclose a further sum, so the limit stays.

No limit removes the wait. A plan that omits a newly absent bank differs from every earlier plan that had it. So under a limit of `k`, a step waits if a bank of each plan stops in turn, `k + 1` times.
Only a plan that is already known is free, and the orchestrator reuses one whenever its banks are present.

## What remains

The late bank is still about half of the rows in a difference. That follows from replacing one
bank's rows in a full batch. The bounds are on pairs of plans, and against one colluding bank.
