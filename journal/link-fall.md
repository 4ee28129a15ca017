# A link that falls to 10 Mbit/s

## Problem

When one bank's link fell from 1,000 to 10 Mbit/s under CUBIC, 0c1e8b0 had commit gaps of 4 to 7 s on separate machines, where 2.2 s is the steady step. On the emulator it had
[8 to 17 s and aborts](tail-losses.md#independent-test). The target was a longest gap of twice the steady step, and the goal 1.3 times.

All runs used `benchmarks/emulated_job.py --congestion-control cubic --change STEP BANK up_mbit=10,down_mbit=10` at the smallest bank, and had the reference's digest. The host had 32 cores and a load of 20 to 80.
The large job has `--silos 14 --batch-size 4096 --workers 8 --machines 4`, and the small one is the default. The traces had each packet of the bank's link, each round and each estimate.

## Causes

| Cause | Evidence |
|---|---|
| On a fast link, the meter's rounds stop for 2 of 2.4 s | The first round came 2.0 s after the fall |
| The full queue drops the timestamps, and TCP holds the later ones behind them | Replies were 0.5 to 2.3 s old. The estimate was still infinite after 14 s |
| Those delays became the connection's minimum | Rounds that had waited 2 s showed a queue of 0 ms |
| Dropped bytes meet no queue, which doubles the estimate | In a prototype, it rose from 8.5 to 68 Mbit/s within 10 ms while packets were dropped |
| A fall often hits a sum first. The uplink idles for 1.5 s, and then gets 2.6 MB at once | The first gap of a prototype that watched only the uplink was 7.1 s |
| Dealers are chosen two steps ahead, and the smallest bank has the largest task | Two steps carry 2.9 MB in place of 2.0 in the large job, and 3.9 in the small one |

**The aborts.** While some connections keep the queue full, it drops another connection's retransmission each time. In the traced abort, one segment of 221 bytes was dropped 7 times in 5.1 s. The next
60 KB had arrived, but the worker could not read them, and closed the connection when the heartbeat timeout of 6 s expired. That was 29 s after the fall, just after the last step, and the other aborts were
outside the timed steps too. They had the reason `late`, and were not traced. The timeout is unchanged. No run with the detectors had an abort.

## Design

`net/uplink/overload_detector.py` needs no timestamp to find the rate. Every 50 ms while data flows, a bank reads each socket's unsent and unacknowledged bytes.

| Change | Rule |
|---|---|
| Uplink | If bytes that left the host are overdue at both servers, the acknowledged bytes per second are the rate. It replaces both estimates after 4 polls with progress, about 0.5 s after the fall |
| Pause | New messages wait while the kernel's backlog keeps the link busy |
| Downlink | If every round's replies are delayed or overdue, the received bytes per second are the rate. Below a third of the estimate, it replaces the estimate and its lower bound. The upload starts from it too, and doubles if it can |
| Guards | Rounds from an overload do not count, the minima do not rise for 4 s after one, and no sample raises the estimate while bytes are overdue |

A poll without progress adds at most 50 ms, so a stall lowers no rate. A bank that receives data while no rounds run sends one round per poll, which only the downlink's detector sees.

## Results

The longest gap after the fall, in seconds, with the trees in turn. A star marks a run with an abort. The steady step's bytes take 1.6 s in the small job and 1.75 s in the large one.

| Job, MTU, queue | 0c1e8b0 | New | New median over the bytes' time |
|---|---|---|---|
| Large, 60,000, 50 ms | 6.9\*, 4.9, 7.0, 9.1, 8.5 | 5.4, 4.0, 4.7, 4.7, 3.7 | 2.7 |
| Large, 60,000, 200 ms | 6.2\*, 3.3, 3.8 | 3.6, 3.4, 2.6 | 1.9 |
| Small, 60,000, 50 ms | 7.5\*, 5.2, 6.0, 6.0\* | 4.0, 4.3, 5.5, 4.4 | 2.7 |
| Small, 9,000, 50 ms | 3.3, 5.9, 7.1 | 3.5, 3.4, 3.2 | 2.1 |

**The target is about met where the queue holds several packets, and missed where it holds one. The goal is missed.** At 10 Mbit/s, a packet of 60 KB fills a queue of 50 ms. On such a link, the parent commit
had gaps of up to 3.9 s and a mean of 2.4 s even if the link was slow from the start. With an MTU of 9,000 the uplink is busy throughout the long gaps, and the dealer's 3.9 MB alone take 3.1 s.

One run with three processes per bank and an MTU of 9,000 had 3.2 s. When its link rose again, the bank was unpaced after 2.1 s.

Steady rates, in steps per minute, with 0c1e8b0 first. "Together" means that both trees ran at the same time, because the host's load changed by a factor of three between runs.

| Links | Method | Pairs |
|---|---|---|
| `regional`, small job | In turn | 568 and 466; 465 and 505; 602 and 501 |
| The same, later | In turn | 259 and 371; 401 and 457; 523 and 612 |
| The same | Together | 224 and 223; 181 and 184; 213 and 210; 466 and 467 |
| `continental`, 6 banks | In turn | 110 and 84; 111 and 108; 121 and 103 |
| The same | Together | 128 and 115; 127 and 113; 129 and 116; 87 and 81; 81 and 70 |
| That, with two slow banks stalled for 10% of the time, by 200 ms on average | In turn | 94 and 80; 80 and 83; 97 and 95 |
| The same | Together | 88 and 88; 90 and 87; 87 and 76 |

**The loss on `continental` precedes these changes.** At the same time as the new tree's 106, 81 and 70, the parent commit made 107, 80 and 75. The [narrow sums were removed](bugs/overflow-reveals-fraud-row.md), so a part has 148 KB
in place of 111. That also favours 0c1e8b0 after a fall. In the last row's runs, no stall counted as a fall, and the stalled banks' median estimate was 49.6 Mbit/s in both trees. Their lowest was 34 to 41, against 39 to 47.

The polls cost 0.5% to 1.7% of the processor time on `regional`, in four runs beside the parent commit.

## Each change's gain

The small job with an MTU of 9,000, with one change removed:

| Removed | Longest gaps |
|---|---|
| Nothing | 3.5, 3.4, 3.2 |
| The uplink's detector, and with it the pause | 3.1, 3.8, 5.2 |
| The downlink's detector | 3.1, 4.4, 3.3 |
| The pause | 3.2, 3.2, 4.6 |
| The guards on the minima and the samples | 3.4, 3.5, 8.4 |

The dealer's bytes set the usual gap, so each change shows only in the worst run. Three runs do not rank them.

With only the downlink at 10 Mbit/s, the estimate is now right, but the job is no faster: 52 against 51 steps per minute with an MTU of 9,000, and 37 against 38 with 60,000, in one pair each with a prototype.
The sum's parts still overflow the queue, because a released part leaves at the worker's rate.

## What failed

All with an MTU of 60,000 and a queue of 50 ms.

| Attempt | Result |
|---|---|
| Only the uplink's detector, without counting any poll that has no progress | 6.2, 7.1 and 6.0 s. TCP reports bytes behind a loss late, so the rate was 13 Mbit/s, and the overload went on |
| Counting up to 110 ms without progress | Rates of 4 to 6 Mbit/s |
| A pause that lasted while any backlog remained | One connection in a timeout held the others, and the estimate sank from 8 to 4.8 |
| A pause only if the estimate was too high | It missed the backlog that remains after the downlink's detector has set the rate: 4.5, 3.6 and 5.2 s in the large job |
| Overdue replies alone as the downlink's evidence | 14 Mbit/s on a link of 50, in TCP's slow start. A busy coordinator would do the same |
| The downlink's rate after 4 polls | With 70% stalls, 5 of 24 modelled runs at 50 Mbit/s had a false fall. With 6 polls, none had |
| The extra rounds as samples for the estimator | One modelled downlink's median estimate fell from 0.90 to 0.79 of its rate |
| `SO_MAX_PACING_RATE` on each backlogged socket, at 1.5 times its share | A median of 4.0 s in 14 runs of the large job (3.1 to 5.4), against 4.5 in 11 (3.2 to 5.4), at lower loads. Unresolved, so not kept |
| `MSG_EOR`, so that fragments do not merge into one packet | 4.2, 4.6 and 8.5 s, against 5.1, 3.8 and 4.8 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 3.7, 5.6 and 6.7 s, against 4.9, 4.9 and 5.0. Together with `MSG_EOR`: 4.5, 3.9 and 3.6 |

**Wrong guess: a quicker estimate is enough.** The first prototype had the rate within 0.5 s of the first burst, and gained nothing. The burst was already in the kernel, and the dealer's tasks were already assigned.

After an outage of 0.5 s on a link of 50 Mbit/s, TCP's slow start looked like a fall in 1 of 14 traced outages. The estimate was right again after 1 s, and that gap was no longer than the others.

## Next steps

The goal needs the dealer's tasks to move at once, so the orchestrator would have to replace attempts that have not started. Today it can only abort all open attempts, which also repeats the running one.
Even then, a fall during a sum costs that sum's download and a whole step, about 2.6 s. The sums need kernel pacing, and a rate that is newer than the attempt's announcement.
