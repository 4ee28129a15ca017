# Lost last segments, and the rest of a slow bank's chain

## Problem

`continental` made 96 steps per minute where its links allow 135, and Adam on `mixed` missed its ratio. Both wait for a slow bank's chain.

## Method

Equal runs on these machines differed by up to 40%, because the hypervisors withheld up to 2.7 cores of a server machine. So a prototype drew each variant
anew every 4 steps of one run, from a hash of the step, and the first step after each draw was dropped. An effect is a least-squares coefficient with its standard error, after capping the step
times at their 70th to 90th percentile. The part count cannot change within a run. Every digest was right. The traces are those of [the earlier method](continental-trace.md#method).

## What the traces showed

With Adam on `mixed`, a quiet step took 285 ms. In ms, for a bank at 100 Mbit/s:

| Part of the chain | Measured | From the links | Cause of the rest |
|---|---|---|---|
| A row task at the workers | 33 to 43 | 15 | It arrives amid the fast banks' tasks |
| The term, 1.7 MB | 145 | 144 | |
| From the last term at the workers to the last part of the sum | 57 | 27 | The bank's `SumLimit` waits behind its own term, so the window opened late. One part takes 17 |

With the priority, the longer window and 16 parts, the task took 24, the sum's end 25, and a quiet step 260. Most slower steps began with one bank whose host had stalled it for 100 to 300 ms.

On `continental`, **10 of 46 steps had one bank whose sum was 250 to 500 ms late.** The other parts had arrived on time. The late ones were the last data on their connections, mostly after a burst or
a stall of the bank's host. The delay fits a lost last segment: TCP sends its own probe after two round trips, and needs another to repair the loss. The losses were inferred from the times, and not counted.

## Each change's gain

| Change | `continental`, from about 700 ms | Adam on `mixed`, from about 320 ms | Kept |
|---|---|---|---|
| Two heartbeats after each burst to a slow bank | **-76 ± 23**; the upper quartile fell from 916 to 746 | Not measured alone | Yes: `net/tail_probe.py` |
| Slow banks' tasks compute first | -38 ± 28 and -37 ± 21 | +9 ± 8, -1 ± 8, +13 ± 10 | Yes, at workers that have such a task |
| A sum window that is 50 ms longer; 40 ms on `mixed` | -22 ± 28 and -35 ± 21 | -16 ± 8 with 8 parts, +5 ± 7 with 16, +30 ± 9 with 32 | Yes: 45 ms |
| 16 parts per sum in place of 8 | -80 between two runs, then slower in three pairs | 0, between two runs; -19 with 32 | No |
| Parts leave at 1.05 times the measured rate, in place of 1.25 | -3 ± 22 | | No |

**Wrong guess: 16 parts are faster.** They shorten a quiet step's end by 8 to 10 ms, and the first two runs agreed. With the other changes in place, three pairs of 100 steps gave
81, 60 and 69 steps per minute with 16 parts, against 82, 77 and 72 with 8. Twice the messages probably cost more on machines that are often stalled.

**Wrong guess: the parts leave too fast.** Slower parts changed nothing. A stalled receiver gets a burst however the sender spaces it, so the repair has to be quick instead.

A probe is the existing heartbeat frame, so the protocol is unchanged. Probes are sent only for 2 s after a bank has limited the connection's rate or held a part, so fast links have none.
Kernel settings cannot replace them: Linux has no socket option for its probe's delay.

## Independent test

No fault was found. The emulated runs had 0.5 to 2% loss on two banks' links, on one loaded machine.

| Check | Result |
|---|---|
| `wait`, with a killed, a stopped and a throttled worker, under BBR and CUBIC | The reference's digest in both runs |
| `defer`, with links that stall for 1.5 s, a throttled bank and a killed worker | 6 aborts, 6,644 probes, 2,725 contended turns and one cancelled turn. The digest of the log's replay |
| 12,145 random cancellations of tasks that wait for a turn | No task or lock remained |
| A close, an abort and a reset with a pending probe; heartbeats between a message's fragments | No timer or exception remained. The payload was equal, and a heartbeat did not count as an answer to a Ping |
| A link that falls to 10 Mbit/s under CUBIC, three pairs, in steps per minute | Before the fall, 40, 38 and 38 without these changes, and 45, 47 and 44 with them. After it, 9, 12 and 12 against 9, 10 and 12 |

After that fall, the longest gap was 8 to 17 s in both versions, and 1 of 3 old and 2 of 3 new runs had an abort. The one that was examined was the slow bank's disconnection. Its cause was not traced.
On the modelled link of `test_link_meter.py`, the estimate stays infinite for two steps after such a fall, and three steps queue 0.96 s of data each, against 0.03 s afterwards.
The model has no TCP, so it does not show that this queue causes the disconnection. [A later entry](link-fall.md) has the cause.
