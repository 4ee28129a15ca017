# The last independent check of 0.4.0

A tester who wrote none of the code recorded histories of real processes on the source of e119cb20. Each seed ran once.
Another did so on 1b39f925, which has [one more fix](#the-last-fix). The other sections describe e119cb20.

**Result.** No wrong answer, leak or reused randomness on either commit. On e119cb20, one history [lost one step more than necessary](#failed-checks) in a rewind, which was [a new bug](bugs/restored-winner-discards-pending-record.md).
1b39f925 fixes it, and no history of that commit failed a check. With that fix, [a returning coordinator can miss a halt](bugs/halted-winner-refuses-link.md), which is open and loses nothing.
An aimed run before e119cb20 also reproduced the bug [of a takeover and a restored helper](bugs/takeover-replaces-helpers-last-step.md), which is open in both commits.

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

## The last fix

These runs used the source of 1b39f925 and the same method. Each seed ran once.

| | |
|---|---|
| Histories | 50, all with standbys, with 10,185 steps and 3 or 4 banks. 23 use `defer`, 38 have spare replicas, and 17 are private jobs. None failed a check |
| Faults | 531 drawn. They caused 145 power losses and 2 rollbacks of the servers |
| Models | All 267 comparisons with the reference's model passed |
| Servers' input | 1.8 million payloads with 3.3 billion words |
| Scenarios, with seed 59 | `rewinds` (800 steps, 2 rewinds) and `private-lost-disks` (1,000 steps) passed all 27 checks. A seed does not fix the timing, so the aimed run of the restore was repeated too, and kept the record |
| A stale coordinator with a pending record | It returned 85 times to a restarted winner, after a kill or a pause at either server, and took the lead 61 times. No bank's head was lost, all 100 stored final plans were committed, and none stalled |
| A failed check, injected at that winner | It halted the run in both runs, and again after a restart. **One run failed:** the stale coordinator returned during the halt and [did not exit](bugs/halted-winner-refuses-link.md) |

The edited test of the ranks is as strict as before. It missed a mutant that ignores the winner's own pending record, which `test_restarted_winner_leads_if_both_have_a_pending_record` now detects.

## Not covered

- Timing: the machine's load was two to four times its core count. Only a stall of 50 s failed a run.
- Deviating or colluding servers (P7), except that each attempt had one content and matched its record.
- What a party can infer from permitted values, message sizes, and server files that were replaced during the run.
- Deferred plans after a power loss: no history of either commit reached that check. One earlier history did, and passed.
- Failed range checks, long backfills, warm starts, PyTorch modules, agents, upgrades, more than 20 banks, and the distance from float64.
- Real disks and separate machines. The reference shares code with the nodes.
