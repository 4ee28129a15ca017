# Tracing the step of `continental`

## Questions

`continental` takes 720 to 1,030 ms per step, and its links allow 445 to 550. One host cannot show why, because its 78 processes would share 32 cores.

1. Which chain of messages sets the step time?
2. The server machines are a fifth busy, but each has two single-threaded workers on 8 cores. Are the workers the limit? Then 16 workers on the same machines would be faster.
3. After the fixes, what does each gain by itself, and what limits `regional`?

## Method

Each process recorded, per attempt and message type, the first and last time and the bytes, and sampled its processor time and each connection's
retransmission count every 25 ms. The hosts' clock offsets were measured over the same links. Times below are medians over about 30 steps, in
milliseconds after the step's first masked weights. The 68 machines were not selected.

## What the trace of 7680aa2 showed

**Wrong guess: the workers are the limit.** A worker computed for 160 to 230 ms of a 747 ms step, and was about half busy at its peak. With 16 workers
per server the rate was 67 steps per minute, against 64 and 80 with 8. So no worker got threads.

The median slow bank was on schedule: its activations left at 248, its results were back at 446, and its term took 143 ms more. That allows a step of about 470 ms.
But the step waits for the last of 40, and that bank had its results at 675. There were four causes.

| Cause | Evidence | Change |
|---|---|---|
| A lost last segment of the results `u` | In most steps, one of the ten largest slow banks got its results 300 to 400 ms after the workers had sent them, directly after a retransmission. Banks with under about 290 kB never did. Two workers send 300 to 450 kB at once into a queue of about 50 ms | `TaskSeed` gives each worker a rate, and the kernel paces the results |
| Worker k always paired with worker k above 32 banks | On one pair of machines a slow bank's task took 85 ms, and on the others 30 to 50 | [Weights and machines](placement.md) apply up to 256 banks |
| The link meter | A bank whose host withheld a quarter of its time paced itself far below its link, and was last in half of all steps | [A new estimator](link-scheduler.md) |
| The sum's window counted 8 bytes per word, although narrow sums have 6 | Parts arrived 24 ms apart instead of 18 | The window counts the packed bytes |

The fast banks' material for the next step also reached the workers together with the slow banks' activations. A bank now deals after its terms if the wait for the sum
has time for that, unless it deals for the update.

For the results, three designs were considered. Timers in the worker can only delay whole messages, which have up to 117 kB. Dividing the bank's rate among all its routes
would slow a large bank whenever one pair is late. So each connection gets 0.65 of the bank's rate, in the kernel: a pair can always fill the link, and the one route of a slow bank
queues at most a quarter of its bytes.

## Each change's gain

One run of 45 steps each, in this order. Every digest was right.

| Machines | Code | Steps per minute | Median step, ms |
|---|---|---|---|
| C, traced | 7680aa2 | 65 | 843 |
| C, traced | With weights and machines | 84 | 626 |
| D, traced | 9b47ff2: all but the window's fix | 103 | 536 |
| D | Without the paced results | 79 | 746 |
| D | With the earlier dealing time | 102 | 540 |
| D | 9b47ff2 | 107 | 523 |
| D | 7680aa2 | 78 | 742 |

On D the machines were alike, and the paced results were nearly the whole gain. The dealing time's 17 ms are within the noise of one run.

## The chain after these changes

| The largest bank at 50 Mbit/s | Time | From the links alone |
|---|---|---|
| Its activations start to leave | 217 | |
| The first results arrive | 356 | 119 later: a round trip, 8 rounds, and one chunk each way |
| The last results arrive | 418 | 62 later |
| The last slow bank's term is at the workers | 637 | 183 later |
| The sum has arrived | 722 | 58 later |
| The next activations start to leave | 732 | |
| The step | 515 | 422, and about 20 of computation |

## Considered, not built

- **Weight changes in place of sums.** The sum's download overlaps the term's upload, so a quarter of the bytes would save at most 13 ms, and the extra hop costs more.
  A one-core bank was under a fifth busy.
- **The servers multiply a small bank's factors.** Its 167 rows have a smaller gradient at the cut (513 kB) than a term (786 kB), and could leave as the results arrive.
  But the product's dealt correction is as large as the term, so the uplink would be busy for 464 ms per step.
- **Results by columns**, so that the term's first part leaves earlier. The loss needs the whole row, so the servers would need further rounds for the logit. That leaves at most 27 ms.
- **Priority for slow banks' tasks at the workers.** They take about 40 ms there, against 22 unloaded.

## `regional`

On D, 9b47ff2 made 380 and 466 steps per minute, in turn with 330 and 353 for 0.2.0. In a traced run, the step's 167 ms were two cycles of nearly equal length. The silo weights' cycle
had the activations at the workers at 27. The server weights' cycle took from the last loss gradient at 139 to the last masked weights at 195, which is 28 of the next step.
The largest bank's rows then took 85 ms to come back, of which the links' delays are 30. So a gain needs both cycles, and fewer bytes between the servers.

## Further questions

4. Do 16 parts per sum, or smaller chunks for all slow banks, shorten the step?
5. Does `defer` keep the rate of `wait`, and does the run survive pauses and lost machines?
6. Do the release ratios hold on every profile, and does `continental` run for 15 minutes under faults? The 14-bank profiles get 22 further machines, to run at the same time.

## Noisy machines

On machines E, the hypervisors withheld 0.2 to 2.5 cores per server machine, and up to half of a small bank's core. The job now had 61,036 `steps`, and so
55-bit sums. Runs had 60 steps, and 0.2.0 made 38 per minute.

| Code | Steps per minute | Kept |
|---|---|---|
| ccedb1d, where all 40 slow banks get small chunks | 79 (traced), 83 | Yes, but the gain is within the noise |
| Only banks later than the median get them | 81, 76 | |
| 16 parts per sum | 94, 70 | No: too noisy to show the expected 9 ms |
| ccedb1d under `defer` | 73 (traced) | |
| a445559, with the window's fix | 74, 82, 73 (traced) | Yes |
| The same with equal worker weights | 70, 69 (traced) | No |
| The same with a tolerance of 12 ms for the weights, in place of 3 | 82, 74 | No |

**Wrong guess: the drifting weights do harm.** They reached [1, 4, 1, 4], but equal weights were slower.

**A sum that is complete at once overflows every slow link.** In 11 of 46 steps the parts were complete within 120 ms, because a fast bank's term came last. In 9 of those, the workers retransmitted
98 to 284 segments, and the last bank got the sum 300 to 470 ms later than its link allowed. The bank's window lets a round trip of parts leave together, which is twice the link's queue.

| Option | Result |
|---|---|
| A smaller window | Not built. It idles the link for 40 ms in every step |
| Kernel pacing of each part at half the rate | Not built. It adds 20 ms to every step, and still queues 435 kB |
| Fast banks send their terms slowly | Not built. They would lose their lead, which keeps them out of the slow banks' way at the workers |
| Each collector infers when part 0 was complete, from its terms' arrival times and the banks' rates, and delays its own part | Chosen: `worker/part_timer.py` |

On machines F, where the largest bank was rarely last, it changed nothing: 96 and 107 with it, against 100 and 104. With 120 ms added to that bank's delay, it gave 81 and 92 against 80 and 65.
Two pairs are weak evidence.

## The result

Commit 99aeb3e gave these pairs on F, and [later changes](tail-losses.md) followed.

| Profile | 99aeb3e | 0.2.0 | Ratios | Median |
|---|---|---|---|---|
| `continental` | 96, 107, 95 | 39, 39, 40 | 2.46, 2.72, 2.41 | **2.46** |
| `mixed` | 277, 223, 250 | 134, 127, 122 | 2.07, 1.76, 2.05 | **2.05** |
| `mixed`, Adam | 152, 180, 174 | 71, 73, 87 | 2.12, 2.47, 2.01 | **2.12** |
| `regional` | 404, 334, 410 | 357, 327, 325 | 1.13, 1.02, 1.26 | **1.13** |
| `regional`, private | 570, 653, 626 | 37, 36, 42 | 15.3, 18.4, 14.9 | **15.3** |
| `continental`, private | 258, 264, 226 | | | |
| `distant` | 64, 68, 66 | 43, 43, 42 | 1.51, 1.58, 1.55 | **1.55** |
| `intercontinental` | 58, 65, 59 | 57, 61, 70 | 1.02, 1.07, 0.85 | **1.02** |
| `constrained` | 117, 118, 124 | 125, 125, 126 | 0.94, 0.94, 0.99 | **0.94** |

The reference on the hosts' own data gave every digest. For `large-table` and Adam, the hosts' check first used a wrong expected value: one from other synthetic data,
and one from 0.2.0, whose categories differ.

| Target | Required | Measured | Next step |
|---|---|---|---|
| `continental` | 2.3 times 0.2.0; goal 128 per minute | 2.46; 96 per minute. About 2.0 on E | The links allow 135, and the median step is 75 to 140 ms above that. Serve slow banks' tasks first, and time 16 parts within one run |
| `regional` | 1.4 | 1.13 | Shorten both cycles. The links allow about 1.6 |
| `mixed`, Adam | 2.3 | 2.12 | Not traced |
| `constrained` | No loss | 0.94 | Not traced. Dealing after the terms at all fast banks gave 121, 120 and 122, against 122, 115 and 120, and was not kept |

Since long jobs got wider sums, a term has 53 or 55 bits in place of 48. That adds about a tenth to a slow bank's largest transfer.
