# Who opens the range checks

This entry describes commit 05ad4cc, which was never released. Its paths refer to that commit. The [last section](#what-the-port-changed) says what the product has.

## The problem

At 6bd944d the two coordinators exchanged their shares of the check results. A server could wait for the other's share, add its own,
and then abort or answer with the negated share. With errors in its other shares it chose what the bit meant. That recovered 40 of 40
labels at one attempt each and activations within 0.004 at 7 attempts each, or one chosen bit in 300 of 300 committed steps. The digest
stayed right, and no honest party logged anything. Earlier reviews had recorded the oracle in the threat model as a limit. That was
wrong: it is a leak under default settings.

## Options

| Option | Result |
|---|---|
| Commit to the shares before opening them | Stops the negated share, but not the abort. Whoever opens second still knows first. Two parties cannot exchange fairly |
| Limit the retries of a step | Bounds only the variant that aborts, and turns real faults into halts |
| Authenticated shares | Would also stop the errors themselves, but needs a wider ring and a tag on every word. Not built |
| One fixed bank opens | Fair, but every step waits for that bank |
| Every bank opens | Four messages per bank and step: 4,000 with 1,000 silos |
| **Two banks in rotation open, and twice as many after each 60 ms without an answer** | Chosen. Eight small messages per step, and no step needs a particular bank |

A bank needs no knowledge of the attempt to open it, so spare replicas and banks without rows can do it. A server may give two openers
different shares. One of them then sees a failure, which ends the run even if the other's pass has committed the step.

## A failure is final

The opener, or the bank whose own check failed, fsyncs the failure before it tells anybody. Both coordinators store it, and each
party presents it again on every connection, so one emptied disk does not clear it.

- **Earlier open attempts still commit.** A bank runs one step ahead, so its failure can precede the parent's commit. Halting at once
  would make the last committed step depend on timing, and differ from the reference's. No *new* attempt with rows opens.
- **A release has no new validation.** A validation has range checks too, and a server that has already ended the run risks nothing
  by another guess. The operators get the metrics by clearing the failure first.
- **A bank delays its exit.** The first draft let it exit on `Finish`. The orchestrator could then end the helper's session while
  the result was in flight, stop the bank, and go on with a replica. The bank now stays until both coordinators have confirmed, or
  for `--linger`.
- **A closed attempt's failure counts.** A worker sees that a chunk's loss gradient is missing, whether or not `Close` reached the
  bank's main process first.

## The weight digest

The orchestrator's workers could give each bank another early sum, and its coordinator compare the banks' `Done.state_digest`.
Equal digests showed that two different errors had saturated to the same update, which gave the gradient's sign.

| Option | Result |
|---|---|
| Put the digest into `Applied` | The next step could commit on diverged weights before the report arrives |
| Key the digest with the early sum | Banks that did not run ahead lack that key, so a bank that is always late is compared with nobody |
| **Send `Done` only once the parent has committed and matched the early sum** | Chosen. The parent's release nearly always arrives before the rows end |

## A deadlock

Each server first stopped sending its share once it had a result. In 1 of 10,000 simulated schedules, both openers' answers reached only the
orchestrator. It decided the commit, and so could not abort, while the helper asked banks that never got the other share. Both servers now go on
until the attempt closes. With a result they add two banks every 0.56 s, so a step of usual length sends nothing more.

## What the port changed

The design [reached 0.2.0](bugs/range-check-oracle.md) before the rest of 05ad4cc. Since then, `failed-check.v1` also [names its run](bugs/foreign-failed-check.md).
In a [streamed job](streaming.md), the servers send their shares, and a bank reports its own failure, only once the parent has committed.
Shares are still not authenticated in training; a [verification run](verification-run.md) detects a changed model afterwards.
