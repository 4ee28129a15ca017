# The last independent check of 0.4.0

A tester who wrote none of the code recorded histories of real processes on the source of e119cb20. Each seed ran once.

**Result.** No wrong answer, leak or reused randomness. One history [lost one step more than necessary](#failed-checks) in a rewind, which was [a new bug](bugs/restored-winner-discards-pending-record.md).
An aimed run also reproduced the open bug [of a takeover and a restored helper](bugs/takeover-replaces-helpers-last-step.md).

## Method

The load scripts are those of [the check of 0.3.0](release-check.md), and are not in the repository. Each machine is a network namespace, and each disk can lose all that no fsync covered.
They compare status, logs, models and metrics with the final chain and with `duotrain reference`. New here:

- Every process records each message that it receives, each seed and each keystream range. Banks also record what they send.
- Each record that a bank got must be in the final chain, and on both servers after a power loss. Every planned bank must have sent rows.
- Each payload that a server gets from another party must be uniform and new. The tests for bias and shared pads use its first and last 24 words.
- No bank's seed has two uses, and `tests/support/key_use.py` checks every key. The servers' final files pass the checker's plaintext scan.
- A step has at most three plans, and only the committed one is unmasked. A private job's banks get no words of a step's sum.

## Counts

| | |
|---|---|
| Histories | 24, with 5,167 steps and 3 to 14 banks. 12 use `defer`, 15 have standbys, 13 spare replicas, and 9 are private jobs with validation |
| Faults | 360 drawn, including 54 kills, 66 pauses, 15 partitions and 16 full disks. They caused 112 power losses, and 21 emptied, 7 restored and 20 corrupted directories |
| Steps | 37,605 reports, and 60,467 deliveries to banks. 550 steps had no rows of some bank, and 4 were top-ups |
| Models | All 118 banks' and replicas' models and final metrics equal the reference's. 49 verification results passed |
| Servers' input | 820,353 payloads with 1.6 billion words |
| Randomness | 48,778 root seeds, 5.2 million keystream ranges, and 185,853 payloads of banks |

`python -m checker scenario NAME --seed 59 --ignore-timing` added the checks of absences, debts, privacy bounds and consent:
`streaming-defer` (1,000 steps) and `early-release` (1,002) passed all 27 checks, and `rewinds` (800) failed one. `top-ups` (600 steps, 78 deferred plans) passed all 27 too.

**The checks can fail.** Three mutants in real processes were detected: a constant root seed (7 checks), zero keystreams (6) and a record without fsync (5). So were eight corruptions of a passing history.

## Failed checks

| Run | Failure | Cause, and how it was shown |
|---|---|---|
| `rewinds` | The rewind was to step 31, although a backup had step 32 | A bug. Only replica 0's backup had the record, as unconfirmed. The banks' later votes elected the restored replica 1, so replica 0 discarded it, although it had been confirmed and reported after the backup. An aimed run lost the record too. Two controls kept it: without the takeover, and with the banks started after the link |
| 1008 | 16 deliveries of two records were not in the final chain | The scripts took the chain of a replaced orchestrator that had missed the end. The other three databases have both records. The same history passes against them |
| Aimed, before e119cb20 | A step that only the helper had reported was replaced | The open bug above: the election had no required record. One run on e119cb20 did not lose it |
| Three runs, before e119cb20 | `plaintext` refused `term.v1` | [The checker's type was outdated](bugs/checker-refuses-stored-term.md) |
| One of those | No bank seemed to send rows | Its job had no server layers, so the banks sent only terms, which the scripts did not count |
| 209, before e119cb20 | The run did not start | The generated job was below the minimums, and a bank refused it with that message |

The fix of [the required record](bugs/required-record-replaced-in-link.md) kept every record in three aimed runs before e119cb20 and three on it.

## Not covered

- Timing: the machine's load was two to four times its core count. Only a stall of 50 s failed a run.
- Deviating or colluding servers (P7), except that each attempt had one content and matched its record.
- What a party can infer from permitted values, message sizes, and server files that were replaced during the run.
- Deferred plans after a power loss: no history of e119cb20 reached that check. One earlier history did, and passed.
- Failed range checks, long backfills, warm starts, PyTorch modules, agents, upgrades, more than 20 banks, and the distance from float64.
- Real disks and separate machines. The reference shares code with the nodes.
