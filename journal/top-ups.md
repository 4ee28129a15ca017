# Final plans and top-ups

## The privacy argument

Written before the code. The adversary is one deviating server with one bank.

**Bounds.** That pair can learn the sum of any attempt, so the [bounds](retry-differences.md) between a step's plans stay. A top-up is an attempt
like any other: it has its own ID, approval and masks, and its plan counts toward the bounds.

**Reused terms.** A top-up adds the kept banks' shares of the earlier attempt to fresh shares of the other banks. An honest worker reuses a share only for the same step, parent,
placement and row count, and only inside the sum of a complete plan. Whatever leaves it has a fresh mask. With a dealer's masks, the adversary gets at most the honest server's share of both sums.
It knows its own shares, so that equals the two sums, which a retry shows too.

**Who stores a top-up's plan.** The kept banks take no part, so they cannot store it. Two rules replace their copies. The orchestrator now stores plans too, so whichever server is honest
enforces the bounds from its own disk. And three of the five largest banks compute in each top-up, so a helper without its disk finds the plan in their reports, or refuses deferrals until three of the five have reported.

**Early seeds.** A bank alone must not get two sums of one step. It needs a seed of each server. A server sends its seed before the commit only after it has stored the plan as final,
and afterwards it proposes or accepts no other plan for that step. If both servers lose that file before the commit, a bank can get two sums, which the bounds cover.

Added during the work: the helper compares the banks' stored plans only for a session's first step, because a later one could have no earlier sum. Running ahead broke that assumption.
Extending the comparison to two steps blocked a restart with an absent bank. So the workers finish a step's sums only after its parent's commit.

## Problem

Each of 1,000 banks pauses for 2 s once in 10 minutes, so 3.3 are paused on average, and a step of 0.35 s meets 0.6 new pauses. `defer` kept 45% of its rate.
These causes come from reading the code and from the unit test of the bounds. No trace on an idle machine separated them.

| Cause | Cost of one pause |
|---|---|
| With over 64 banks, the first probe came at 1.25 steps, and its timeout was 0.6 steps | 0.85 steps beyond the lost one |
| The retry repeated every bank's work, and met new pauses as often as a step | More than one step |
| The first plan nearly always defers some bank, so the count bound left one retry | The rest of the pause, after a second abort |
| Two plans that differ by a bank with one row break the difference bound. Most of the 1,000 banks have at most 3 rows | The rest of the pause |

## Options

| Option | Outcome |
|---|---|
| Plain retries, with no sum before the plan is final, and so no count bound | On paper 53 to 69% at 1,000 banks, for steps of 0.35 to 0.2 s: an attempt succeeds with probability 0.6 to 0.76, and a failure costs 1.3 steps |
| Amend the running attempt, with a final plan that every participant stores | Not built. A pause during that round blocks it again. Holding every masked part until then also ends the overlap of a slow bank's download with its upload |
| Spare rows computed ahead | Not built. Each block of spare rows is a further term to upload |
| **Chosen:** a top-up is a new attempt that keeps the unchanged banks' terms. The bounds stay | No change to the plan function, the records or the replay, so stored runs are unaffected |

A bank whose count changes computes all of its rows again, so no term is ever partial. The retry's other parts:

- **Probes of the last banks.** Once at most an eighth are unfinished, only those are probed, with a timeout of 0.2 steps. The retry waits until all of them are late, so one top-up covers them.
- **Padding.** The set of late banks is the orchestrator's choice, so it adds a small healthy bank where the difference bound needs one.
- **A cache of the step's base plan**, and fewer candidates in the apportionment. The second cut a bank's derivation at 1,000 banks from 1.14 to 1.00 ms. Its plan file costs another 0.45 ms per step.

## What went wrong

- **The silo sum alone does not show that a bank is finished.** The first version finalized a plan on that sum and every `Done`. A bank whose link to one worker was cut
  still owed a term of the server sum, and the step then waited for it. Finalization now needs every result of the workers.
- **`Close` discarded a kept bank's queued terms**, and the top-up waited 15 s for the watchdog. The simulation found it.
- **A top-up expanded a kept bank's seed again.** The value was the same, but the check of P4 allows one stream per seed. The workers keep the expanded pads.
- **A cancelled attempt could still finalize its plan**, because a cancellation takes several iterations of the event loop. Three of 453 random schedules found it.
- **A mutant that dropped the kept server gradients survived** with one linear server layer. There the bank computes that whole term.
- **Wrong guess: starting after the commit costs much on slow links.** See the table below.

## What remains

- A step has at most two deferred plans. A pause of a dealer forces a full retry, and a further pause during it is awaited.
- A final plan that a bank's stored plans rule out is refused for ever. That needs a history which no run produces, such as another run's file with the same step and debts.
- The verdict on a silently cut link still takes 3 s, and with few banks a pause still costs 2 to 4 steps.
