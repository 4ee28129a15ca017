# A link meter that survives jitter

Rates are steps per minute, and every run had the reference's digest. "Before" is the meter of 7680aa2.

## The problem

On machines with steal, [`regional` and `constrained` missed their ratios](port-measurements.md), and one run slowed sixfold over 80 s.
On `continental`, a bank with 26% steal paced at half of its link. Traces of each bank's estimates showed four causes:

| Cause | Evidence | Change |
|---|---|---|
| A delay by jitter gives a sample of the sender's own rate. The median followed, and the drain gain of 0.85 lowered the next samples | The model below: 6 Mbit/s on a link of 50 | Added delay only lowers a sample, so the estimate is the 80th percentile |
| The download's estimate sets the sum's window, which sets its samples | Emulator on a busy host: 4 to 17 Mbit/s on links of 50, and 34 on one of 1,000 | It is at least the upload's estimate |
| A request overtakes the bytes that TCP holds in slow start, so they seemed to meet no queue | 268 Mbit/s on a link of 50. Dropped bytes then kept it above 85 for 3 s | Unsent bytes do not count. The first guess is 50 Mbit/s, not 100 |
| Both coordinators answered about 6,000 requests per second, by calculation | The orchestrator's was 40% busy on `continental`, also in slow steps | One round per 20 ms on a slow link, not per 8 |

Workers no longer measure. They counted only their sums, on a link that also carries rounds and other workers' data.

## Options

| Option | Result |
|---|---|
| A windowed maximum of acknowledged bytes, without timestamps | Not built. Under slow start after idle, pacing delays the last connection's start, so the rate feeds on itself again. A proxy in the bank's network would hide the link |
| A bound on the bytes in flight | Not built. At 80 ms, one window after an idle period overflows a queue of 50 ms |
| The maximum of the samples | Not built. A span with drops overestimates, and one such sample would last for the whole window |
| The 80th percentile, also while unpaced | Failed: sparse traffic meets no queue on a slow link either, so a fall from 1,000 to 100 Mbit/s went unnoticed. An unpaced link uses the median |
| The upload's estimate as the download's (c6b22ad) | Right on symmetric links, but it paces a downlink of 200 Mbit/s at its uplink's 20 |

A model on a virtual clock, like that of `tests/unit/net/test_link_meter.py`, gives the share of the rate without pacing on an unbounded queue. The link stalls for a share of
the time, and the sender for half of that share. Each cell has 40% stalls, then 70%.

| Variant | 1,000 Mbit/s, 20 ms | 100 Mbit/s, 20 ms | 50 Mbit/s, 80 ms |
|---|---|---|---|
| Before | 0.99, 0.34 | 0.92, 0.33 | 0.91, 0.35 |
| The percentile, with a drain only after consecutive long delays | 1.00, 1.00 | 0.97, 0.95 | 0.96, 0.89 |
| That, and 9 to 14 ms written ahead, not 5 to 9 | 1.00, 1.00 | 0.99, 0.96 | 0.97, 0.95 |
| That, the median while unpaced, the lower start and rounds every 20 ms (chosen) | 0.99, 0.97 | 0.98, 0.94 | 0.96, 0.88 |
| The 70th percentile, with rounds every 20 ms at all rates | 0.98, 0.83 | 0.97, 0.88 | 0.96, 0.86 |

Without stalls, each variant reaches 0.99. The price of the percentile is an overestimate: with 40% stalls, a tenth of the estimates of 100 Mbit/s exceed 155.

## On the emulator

One idle host with 32 cores ran two to seven jobs at once, so processors limit these rates. The trees of a row ran at the same time. The new tree had
the heartbeat below and the window's packed sizes. `continental` has 6 banks here.

| Links | New | Compared with | Its rate |
|---|---|---|---|
| `continental` | 100, 97, 95 | Before | 96, 95, 89 |
| That, with 25% stalls at banks and 10% at servers | 93, 91, 86 | Before | 87, 88, 89 |
| `mixed`, 6 banks | 141, 148, 139 | d26514a | 106, 102, 98 |
| `distant` | 60, 62, 63 | d26514a | 43, 42, 40 |
| `constrained` | 121, 120, 122 | d26514a | 115, 114, 114 |
| `regional` | 179, 187, 196 | d26514a | 202, 202, 206 |

**The emulator still does not rank `regional` reliably.** In those runs its thread was 8 to 10 ms late at the 99th percentile with the new tree, and 4 ms with d26514a.
Single pairs on another host, with equal lateness, gave 149 against 124, and before the change 309 against 252. The next step is one forwarding process per party.
The second halves were level (201, 211, 222 against 209, 205, 213), so the first steps may cost more than before; the start at 50 Mbit/s was not timed by itself there.

## Where a slow bank's link idles

Alone on the host, the small `continental` takes 460 to 470 ms per step. The uplink of the bank with 167 rows is busy for 350 ms without a gap: activations (45), the server term (56),
the next material (95) and the silo term (145). It then idles for 115 ms: a round trip, the last part's download (18) and the servers' work. Only fewer bytes shorten that much.

| Change | With | Without | Method |
|---|---|---|---|
| The window counts 6 bytes per word of a narrow sum, not 8 | 106.6; 103.9 | 103.1; 103.4 | One pair with 0.5% loss, one without |
| The window releases at 1.1 times the rate, not 1.25 | 104.8 | 103.9 | One pair; not adopted |
| The window covers 1.3 round trips | 101.5; 109.1 | 103.9; 110.7 | One pair without stalls, one with; not adopted |
| A heartbeat 15 to 30 ms after each unacknowledged burst, so that TCP sees a lost last segment (de7594b) | 112.4 | 106.6 | One pair with 0.5% loss |
| The same | 93, 91, 86 | 93, 92, 89 | With stalls. Removed again |

A worker now sends a part first to the bank whose term came last, not to the largest. That needs many banks to matter, and was not timed.

Parts that become ready together still overflow a slow downlink. The next step is to let the worker of part k wait for k parts' time after the last bank finished its term.

## `constrained`

The servers' downlinks idle while the results return, and the next step's material arrives earlier, during the rows' rounds. A run had 740 to 880 drops, against 410 to 510 with d26514a.
Dealing after the terms at every bank without a parameter task gave 125, 123, 125 against 121, 120, 122, with 290 to 360 drops. It is not adopted, because a slow bank's
material must use the wait for its results. Delaying the parameter tasks too lost: 125 against 129, in one pair.

## Independent test

Emulated jobs with 4 banks changed a link in mid-run, on a host with a load average near 75. Every digest was right, and no estimate stayed far below its link.
Only lost workers, and a bank under `defer` whose link fell to a fifth, caused aborts. Rates are Mbit/s.

| Case | The upload's estimate |
|---|---|
| 1,000, 20, 200, 1,000, with BBR and with CUBIC | Within 10% after 7 steps at 20, and 3 to 5 steps at 200. Unpaced after 10 to 13 steps at 1,000 |
| 100, 20, 100 at 80 ms, with CUBIC and an MTU of 1,500 | 19 after one step. Then 77 at once, and 101 after 5 steps |
| 100, 30, 200, at a bank with three processes | 33 after 6 steps, and 188 after 3 |
| 100, 20, 200, in a streamed private job | 16 to 22 only after 17 steps, and 174 after 5 |
| 1,000, then 10, with an MTU of 1,500 | Right after 1 to 4 steps, against 9 in one run of 7680aa2. Steps took up to 7.8 s meanwhile. The next 25 steps ran at 24, 26 and 28 per minute, against 23, 31 and 25 |
| The same with an MTU of 60,000, where the queue holds one packet | Too high for 9 to 23 steps. 18 to 24 steps per minute, against 24 and 26 |

**A downlink that is slower than its uplink is not detected**, because its estimate is at least the upload's. With 10 down and 1,000 up it stayed infinite, so nothing
spaced the sum's parts. That job ran at 46 steps per minute without an abort. `test_downlink_that_is_slower_than_the_uplink_is_detected` was expected to fail, until [a later change](link-fall.md).

The [spacing of a sum's parts](continental-trace.md) passed runs with a killed and a stopped worker, `defer`, changing rates and an asymmetric link. By reading, a delayed part
outlives its attempt by at most 5 s, and a silo handles it like one that was queued. All silos share its array, so false rates make a worker hold at most 5 s of sums more.
