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
