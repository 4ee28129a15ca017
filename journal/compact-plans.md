# Control traffic that is linear in the bank count

## Problem

Each bank gets one `Announce` and two `Release` messages per step. Their `participants`, `row_counts`, `debts` and `slow_silos` have an element
per bank, so the traffic is quadratic: 5 MB per step at 1,000 banks, and 7.7 MB while banks repay rows.

## Options

| Option | Result |
|---|---|
| Remove the lists from `Attempt` and `Record` | Not built. Records are stored and hashed, and every check reads the lists |
| Omit the lists only if no bank is late or in debt | Not built. With many banks under `defer`, some bank is always in debt |
| Compress without loss, below the handlers | Chosen |

A plan is a function of the step, the debts and the late banks. `CompactPlan` names the late banks, and the changes to `slow_silos`. The debts follow from the connection's earlier messages.
A bank without rows in a step gets no `Announce` for it, so a message can name the late banks of several steps. A new connection gets the debts once.

The sender derives the plan too, and sends the complete message if that differs. The bank restores the message before any handler or test hook sees it. So the attempt ID, the helper's approval,
the plan check and the record hash cover the same bytes as before, and no tampering test changed. Those tests also inject `CompactPlan` field by field.

Two details:

- A bank with another batch order would restore the same wrong record from both servers, and store its hash. An 8-byte digest of the plan stops it first.
- Naming every bank without rows as late would be linear again, because small banks often have none. The sender names only those whose absence changes the plan.

## Measurements

`benchmarks/control_traffic.py` runs both ends in one process, without TLS, for batches of 4,096 rows. Under `defer`, two random banks are late in each step.
Figures are per step, for all banks together, from one run on a busy machine. The banks' time includes their plan check.

| Banks | Policy | kB before | After | Servers' CPU ms before | After | Banks' CPU ms before | After |
|---|---|---|---|---|---|---|---|
| 14 | `wait` | 19 | 20 | 0.1 | 0.5 | 2.2 | 2.6 |
| 60 | `wait` | 92 | 86 | 0.4 | 1.7 | 11 | 13 |
| 200 | `wait` | 431 | 285 | 2.0 | 5.2 | 36 | 48 |
| 1,000 | `wait` | 5,054 | 1,297 | 23 | 24 | 227 | 355 |
| 14 | `defer` | 19 | 20 | 0.1 | 2.3 | 8.6 | 19 |
| 60 | `defer` | 102 | 87 | 0.5 | 3.6 | 48 | 81 |
| 200 | `defer` | 549 | 290 | 3.1 | 8.2 | 187 | 290 |
| 1,000 | `defer` | 7,683 | 1,324 | 40 | 40 | 1,032 | 1,786 |

The bytes are 1.3 to 1.4 kB per bank at every count. There is no gain in CPU time, before TLS. A bank pays up to 0.13 ms more per step under `wait` and 0.8 ms under `defer`:
it derives a deferred plan and then checks it separately, and it derives the plans of steps without its rows too.

The older records of a catch-up are sent in full, because deriving their plans [stalled the coordinator](bugs/catch-up-evicts-batch-totals.md).

A validation's messages and a checkpoint's debts are still sent in full. `array_like` would have saved the field names, but msgspec cannot mix it into the union of messages.

## On real processes

The `many-silos` job under `wait`, on 6 cores of a busy machine, with and without the compressor in alternating order. All runs of a bank count had one digest.

| Banks | CPU ms per step, complete | Compact | Steps per minute, complete | Compact |
|---|---|---|---|---|
| 14 | 230, 226, 226 | 215, 239, 224 | 508, 747, 791 | 953, 707, 983 |
| 60 | 626, 712, 677 | 659, 723, 711 | 207, 192, 249 | 228, 192, 235 |

The rates differ less than the noise. At 60 banks, this small model uses about 4% more CPU time, for 7% fewer control bytes. Compressing only above 100 banks would avoid that.
It was not done, because the simulation and the cluster tests have fewer banks and would no longer cover the compression.
