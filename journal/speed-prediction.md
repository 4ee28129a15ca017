# Predicting steps per minute in `check`

## Problem

Before a run, each party should learn how fast it will be and who limits it. A party can measure only
its own machine and its links to the servers.

## Cost of a step

Closed formulas for bytes and rounds would be a second description of the protocol, and would go
stale with each optimization. `training/step_cost.py` instead runs the real programs on one chunk of
zeros: the dealer, and the secondary server, which needs no material, against a link that echoes its
messages. That gives bytes per link, rounds and processor time on this machine.

## Other parties

Relaying measurements through the orchestrator would need new messages before a run exists. Each
party can instead save its measurements to a file for another to combine. A party without one is
assumed to have the same processor and an unlimited link, and the output counts such parties.

## The first model

Three silos with 1/rank sizes, batch 1,024, one worker per server, all on 4 cores of a loaded
machine. A relay in user space delayed and limited each silo's link; the servers were on loopback.
The prediction used the orchestrator's and all silos' measurements. One run each, of 25 to 40 steps.

| Layers | Silo links | Probe's result | Predicted | Measured | Named limit |
|---|---|---|---|---|---|
| `benchmark` | 200 Mbit/s, 20 ms | 200 Mbit/s, 21 ms | 140 | 163 | Uplink of the largest silo |
| `benchmark` | 1 Gbit/s, 20 ms | 1,000 Mbit/s, 22 ms | 273 | 320 | Orchestrator's processor |
| `demo` | 1 Gbit/s, 80 ms | 901 Mbit/s, 81 ms | 222 | 256 | Latency of the largest silo |
| `demo` | 20 Mbit/s, 20 ms | 20 Mbit/s, 21 ms | 289 | 280 | Uplink of the largest silo |

The error was between -15% and +3%. Then the protocol changed, and the [independent
check](independent-check.md) found predictions 36% to 41% too low on separate machines. The dry run
had kept the bytes and rounds of each task current, but not the order in which the tasks run.

## The second model

| The first model | The protocol, and the second model |
|---|---|
| 3 round trips of a silo | 2 with fused layers or without silo layers, 1 without server layers, otherwise 3 |
| The update's 11 or 25 rounds in series with the rows | The update starts before the commit, in a cycle of its own. The longer cycle counts |
| Dealing on the silo's critical path | It is a step ahead, so it only loads the processor and the uplink |
| Silo processor, uplink, server processor, server link and downlink added up | A pipeline: the slowest stage, plus one chunk's time in each other stage |
| The sum's download after the commit | Beside the commit |
| The server sum in 64-bit words | In the narrow ring, 43 bits for the benchmark |
| No coordinator link, range checks or clipping | The relay of the weights, the halves of the released sum, and those programs' rounds |

No constant was added or changed. The changes were not evaluated one by one.

Runs through the relay, with the real `check --with`, after the model was written. Three silos, batch
1,024 and one worker, with all processes and the relay on 2 cores; one run each of 25 to 40 steps.

| Job | Silo links | Servers' round trip | Measured | First model | Second model |
|---|---|---|---|---|---|
| `benchmark` | 100 Mbit/s, 80 ms | 5 ms | 88 | 67 | 93 |
| `benchmark` | 200 Mbit/s, 20 ms | 5 ms | 129 | 96 | 161 |
| `demo` | 1 Gbit/s, 80 ms | 5 ms | 255 | 176 | 262 |
| `demo` | 1 Gbit/s, 20 ms | 20 ms | 230 | 183 | 233 |
| `demo` with Adam | 1 Gbit/s, 20 ms | 20 ms | 136 | 123 | 144 |
| `demo` with server layers 16-8-1 | 1 Gbit/s, 80 ms | 20 ms | 90 | 71 | 75 |

In the second row the parties probably compete for the 2 cores, which the model excludes. In the last,
it puts all 35 rounds of a row task before the cut gradient, although the guards' rounds follow it.

Earlier runs on separate machines, predicted afterwards. Only the first has its own saved
measurements. The others use round figures near those: 86 MB/s up and 77 down at 22 ms for a bank,
and 166 MB/s at 6.6 ms for a server. The ranges cover three evaluations, whose dry runs differ.

| Run | Measured | First model | Second model |
|---|---|---|---|
| Three banks, one worker, 2-core machines | 118 | 66 to 79 | 107 to 132 |
| `regional`, 4 machines and 8 workers | 252 | 147 to 156 | 231 to 241 |
| `regional`, 2 and 8 | 259 | 125 to 131 | 188 to 195 |
| `regional`, 1 and 6 | 177 | 95 to 100 | 134 to 137 |
| `regional`, Adam, 4 and 12 | 168 | 107 to 114 | 146 to 155 |
| `constrained`, with a bank's link for the servers | 91 | 53 to 55 | 67 to 69 |
| `constrained`, with its nominal 125 MB/s and 20 ms (two evaluations) | 91 | 76 | 97 to 98 |
| `distant`, with its nominal 12.5 MB/s, and 82 ms | 47 | 45 to 46 | 63 to 65 |

Since these runs, the optimizer state goes to the workers ahead of the gradient. Following that in the
model raises the Adam row to 166 and leaves the others in their ranges.

Two errors remain:

- The probe uses one connection, and these machines carry [up to twice as much](wide-area.md) through
  four. So predictions that a server's link limits are 25% low. A probe with several connections would
  measure that.
- `distant` is 34% to 37% too high, where the first model's errors cancelled. The same link through the
  relay is 6% too high, so the cause is probably TCP, which the relay terminates, or the next step's
  material delaying the activations. Neither was tested.

Many silos were not compared with a run.

## Replaced by a bound

The second model described the path through the coordinators: two cycles, a relay and a commit that
each step waited for. Sharding and the pipelined commit removed all three, and its error was already
37% on the path that it did describe. A third model would have to follow every later change of the
send order.

`check` now reports only what no schedule can beat: the time that one link needs for a step's bytes,
or one party for its dependent round trips. The estimate, the delays and the dry run shrank from 569
lines to about 210. The dry run no longer times anything and needs no dealer, because the secondary
server draws one word for each word that the primary is dealt. A test compares its count of the bytes
between the servers with `timing.jsonl` of a real run.

A processor term was considered and left out. It needs a timed run of both engines and a guess at how
well tasks spread over cores, and a guess is not a bound. So on loopback the figure is far above any
real rate, and the message says that it omits computation. The bound was not compared with runs on
separate machines.

## An estimate beside the bound

On `continental` the bound is 162 steps per minute, and a run makes about 96. The bound takes the largest of a bank's transfers and round trips, but a
[trace](continental-trace.md) shows that they follow one another. The estimate adds them up: the round trips, the servers' rounds, the rows' results and the sum.
It multiplies the result by 1.25, a factor that was chosen by hand from earlier runs of six profiles.

Later runs on other machines, with real `check --save` files, gave 111 against 96, 107 and 95 for `continental`, and 284 against 277, 223 and 250 for `mixed`.
On the noisiest machines, with the same nominal links, runs made 73 to 82, so the estimate cannot hold within 25% everywhere. It knows nothing about processors.

`check` measured the rates to all 18 addresses one after another, which took a bank at 100 Mbit/s over 45 s. It now measures them once per host,
so 8 times here, and only the round trip to the other addresses. That was not timed on these machines. Shorter transfers were rejected: TCP's slow start would lower the rates of distant banks.
