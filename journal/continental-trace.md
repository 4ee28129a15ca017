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
