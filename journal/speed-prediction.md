# Predicting steps per minute in `check`

## Problem

Before a run, each party should learn how fast it will be and who limits it. A party can measure only
its own machine and its links to the servers.

## Cost of a step

Closed formulas for bytes and rounds would be a second description of the protocol, and would go
stale with each optimization. `preflight/step_cost.py` instead runs the real programs on one chunk of
zeros: the dealer, and the secondary server, which needs no material, against a link that echoes its
messages. That gives bytes per link, rounds and processor time on this machine.

## Other parties

Relaying measurements through the orchestrator would need new messages before a run exists. Each
party can instead save its measurements to a file for another to combine. A party without one is
assumed to have the same processor and an unlimited link, and the output counts such parties.

## Accuracy

Three silos with 1/rank sizes, batch 1,024, one worker per server, all on 4 cores of a loaded
machine. A relay in user space delayed and limited each silo's link; the servers were on loopback.
The prediction used the orchestrator's and all silos' measurements. One run each, of 25 to 40 steps.

| Layers | Silo links | Probe's result | Predicted | Measured | Named limit |
|---|---|---|---|---|---|
| `benchmark` | 200 Mbit/s, 20 ms | 200 Mbit/s, 21 ms | 140 | 163 | Uplink of the largest silo |
| `benchmark` | 1 Gbit/s, 20 ms | 1,000 Mbit/s, 22 ms | 273 | 320 | Orchestrator's processor |
| `demo` | 1 Gbit/s, 80 ms | 901 Mbit/s, 81 ms | 222 | 256 | Latency of the largest silo |
| `demo` | 20 Mbit/s, 20 ms | 20 Mbit/s, 21 ms | 289 | 280 | Uplink of the largest silo |

The error is between -15% and +3%. No constant was fitted to these runs. The model adds the slowest
silo's time to the servers' time although chunks overlap them, which probably explains the low
predictions. Slow links between the servers, several machines per server and many silos are modelled
but were not compared with a run.
