# Two connections on links with small packets and losses

## Question

[The two paced connections](many-slow-banks.md) and [the overload detector](link-fall.md) were measured with large packets and no random loss, and the former only with BBR.
Does an ordinary network make them much slower than the many connections of fb5845cd, or abort a run?

**They are slower only with CUBIC and random loss**, which was a [bug](bugs/two-connections-with-cubic-and-loss.md). No run below had an abort, and each had the reference's digest.

## Method

`benchmarks/emulated_job.py --workers 8 --machines 4 --mtu 1500` ran the benchmark job for 6 to 50 steps. The smallest bank had 50 Mbit/s, a round trip of 80 ms and a queue of 50 ms, unless a row says otherwise.
A wrapper left all other parties at an MTU of 60,000, so that the emulator kept up. It also added the outages and the upload limit. Loss applies to each direction, and `tcp_slow_start_after_idle` was not changed.

Both trees ran at the same time, on 32 cores with a load of 30 to 170. So compare the two figures of a pair, and not the rows. A single pair does not resolve 20%.

## 33 banks

`--silos 33 --rows 60000 --batch-size 660`, with unchanged programs. The emulator was up to 9 ms late at the 99th percentile. Rates are steps per minute.

| Congestion control | Loss | fb5845cd | 63f5ca71 |
|---|---|---|---|
| CUBIC | None | 54 | 65 |
| CUBIC | 0.1% | 46, 62 | **36, 42** |
| CUBIC | 1% | 27 | **14** |
| BBR | 0.1% | 82 | 106 |
| BBR | 1% | 76 | 88 |

## 3 banks

`--silos 3 --rows 30000 --batch-size 192`. The new tree was 63f5ca71 with `MAX_UNGROUPED_SILO_COUNT = 1`. Its first run hung in the setup, because an owner collected for no bank.
The others had a change like that of 588f5131, which fixes it. The emulator was up to 8 ms late, and usually under 3.

| Congestion control | The bank's link | fb5845cd | Two connections |
|---|---|---|---|
| CUBIC | No loss | 66 | 89 |
| CUBIC | 0.01% loss | 71 | 121 |
| CUBIC | 0.1% loss | 58, 52 | **36, 45** |
| CUBIC | 0.1% loss, 100 Mbit/s, 20 ms | 229 | **149** |
| CUBIC | 1% loss | 30 | **9** |
| CUBIC | 3% loss | 9 | **5** |
| CUBIC | A queue of 5 ms | 36 | 66 |
| CUBIC | 20 Mbit/s up, 200 down | 48 | 59 |
| CUBIC | `--max-upload-mbit 30` at every bank | 40 | 48 |
| CUBIC | An outage of 1 s in every 6 | 43 | 93 |
| CUBIC | After a fall from 200 to 10 Mbit/s | 27, 22, 22 | 18, 32, 36 |
| BBR | No loss | 61, 114, 130 | 59, 128, 156 |
| BBR | Behind HAProxy | 90, 120, 103 | 81, 115, 118 |
| BBR | 1% loss | 90 | 92 |
| BBR | A queue of 5 ms | 72 | 77 |
| BBR | 10 Mbit/s down | 25 | 34 |
| BBR | An outage of 1 s in every 6 | 63, 53 | 64, 47 |
| BBR | After a fall from 200 to 10 Mbit/s | 29 | 36 |
| BBR | After a rise from 10 to 100 Mbit/s | 135 | 147 |

The longest gaps after the fall under CUBIC were 3.9, 4.8 and 4.7 s with fb5845cd, and 7.0, 3.1 and 2.4 s with two connections. The 7.0 s were not traced.

**Wrong guess: CUBIC's slow start after an idle period would hurt two connections most.** Without random loss they were faster, and the link dropped fewer packets.

Behind HAProxy, the link dropped 4 to 6 times as many packets as without it in the two runs at a lower load, and the gain over fb5845cd was gone. The worker paces only its connection to the proxy, which may be the cause.
