# Measuring 05ad4cc against both earlier releases

This entry describes commit 05ad4cc, which was never released. Its paths refer to that commit. The [last section](#what-the-port-changed) says what the product has.

## Problem

Each change had been timed against its own parent, often once. Nothing showed what they gave together, or whether a profile had lost.
`git show 05ad4cc:docs/performance.md` has the resulting rates, and `git show 6bd944d:docs/performance.md` those of the last release.

## Method

Commit 9eefc18 alternated with 6bd944d and 2c5c32f on three sets of machines, which were not selected.

| Set | Median steal of a run | What ran there |
|---|---|---|
| A | 2% to 10% | `regional` with SGD, `sweep`, the proxies, sizing and the lost machines |
| B | 2% to 12%, with 25% to 52% on its worst machine | Adam, ADOPT and the private job on `regional`, `constrained`, `intercontinental` |
| C | 2% to 12%, with 30% to 58% on its worst machine | `mixed`, `distant`, the pauses |

Set B was the slowest: the private job made 216 to 288 there, and 306 in one run on set A. Two runs in a pair have equal step counts,
because the first steps are slower and would otherwise weigh more in the shorter run.

## Targets

| Profile | Against | Median ratio | Required | Goal |
|---|---|---|---|---|
| `regional` | 6bd944d | 1.21 | 1.15 | 1.45 |
| `mixed` | 6bd944d | 1.82 | 1.5 | 2 |
| `mixed`, Adam | 6bd944d | 2.34 | 1.4 | 200 per minute; it made 159 |
| `mixed`, private | 6bd944d | 1.75 | 1.7 | |
| `sweep` | 6bd944d | 1.12 | 1 | 1.3 |
| `regional`, ADOPT | Adam | **1.12** | 1.2 | 1.6 |
| `constrained` | 6bd944d | **0.97** | 1 | |
| `intercontinental` | 6bd944d | **0.98** | 1 | |
| `regional` | 2c5c32f | 1.60 | 1.4 | 2 |
| `regional`, Adam | 2c5c32f | **1.67** | 1.7 | 2.5 |
| `regional`, private | 2c5c32f | **1.48** | 1.5 | 2.5 |
| `constrained` | 2c5c32f | 1.47 | 1.4 | 150 per minute; it made 114 |
| `intercontinental` | 2c5c32f | 1.99 | 1.5 | 3 |
| `distant` | 2c5c32f | 1.38 | 1 | 1.6 |
| One machine, SGD | 2c5c32f | **1.46** | 1.5 | 2.3 |
| One machine, Adam | 2c5c32f | 1.53 | 1.5 | 2.3 |
| `wide` | 2c5c32f | 1.88 | 1.5 | 3 |
| `many-silos` | 2c5c32f | 1.65 | 1.3 | 2.3 |

The last two rows are from [a series on a busy host](fixed-chain.md#one-machine), which gave 1.35 for SGD and 1.19 for Adam. Those two were
repeated once because of that load. `many-silos` is level with 6bd944d, which had 1.31, so its 1.65 is probably too high.

No goal is met. The bold ratios miss what was required:

- **One machine** is limited by processor time, at about 80% of its roofline. [Five variants](fixed-chain.md#one-machine) gained nothing.
- **Adam** waits for its slowest shard, which ends 127 ms into a step, against a roofline of 76. [The trace](adam-chain.md#the-trace) has the rest.
- **ADOPT** [is bounded by the banks' chain](adopt.md): the same job with SGD is only 1.24 times Adam.
- **The private job** has [26 rounds of about 7 ms](streaming.md#roofline). With 16 workers per server it made 253, 296 and 291, in turn with
  277, 254 and 288 for 8. So the gain that one earlier run had suggested is not confirmed.
- **`constrained` and `intercontinental`** each had one pair at or above 1, so the loss is within the noise. The emulator also showed 1% to 3%
  on `intercontinental`, probably from [the round that direct reveals saved](fixed-chain.md). On `constrained`, the two slower runs had three times
  the retransmissions of 6bd944d, mostly from the helper's machine. The next step is one send queue across a machine's workers.

## Surprises

- **A routing proxy costs 60% on these machines.** Over loopback it had cost little. HAProxy alone gave 166 in one run, and with a Squid
  at each bank 177, 166 and 185, against 455, 427 and 411. It shared a worker machine and used 0.4 to 0.8 cores. All rounds between the servers then
  cross one pair of machines, and [transit grows with a pair's traffic](fixed-chain.md#problem). A proxy machine of its own was not tried.
- **Standbys cost nothing:** 455, 414 and 470 with them, in turn with 412, 406 and 446.
- **A job with a cut width of 32 could not train**, although all tests passed. A change for memory stored the folded weights in a form that
  needs one spare bit of the ring, and the widths of every cluster test had that bit. `tests/cluster/test_random_jobs.py` now draws
  widths, features and deployments.

## What the port changed

No rate here describes a release: 05ad4cc carried the version 0.2.0, but d26514a was released under it. [The port's measurements](port-measurements.md) replace them.
The servers' own connections [no longer pass through a proxy](proxies.md), and a standby is [now synchronous](standby-coordinators.md#what-the-port-changed), so
neither cost above carries over. `tests/cluster/test_random_jobs.py` was not ported.
