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

## What remains

The late bank is still about half of the rows in a difference. That follows from replacing one
bank's rows in a full batch. The bounds are on pairs of plans, and against one colluding bank.
