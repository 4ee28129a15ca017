# An independent check of the promises: additions

Commit 05ad4cc, which was never released, added this text to [independent-check.md](../independent-check.md). Its paths and links refer to that commit.

    aborted step 25 three times, for 2, 5 and 7 late banks, and the last abort came 1.35 s after the second. The first guess
    was that a restart of the helper 3 s earlier had raised those banks' adaptive timeouts.

The cause of finding 24 is the retry delay, which doubled with each retry of a record: (2² - 1) steps of 0.45 s are 1.35 s. The timing
model in `tests/simulation/pauses.py` reproduces it without a restart. Each of 400 seeds pauses 14 banks at random times within 0.33 s:

| Planner | Median gap | Worst gap | Aborts of the worst seed, at second |
|---|---|---|---|
| 6bd944d | 1.38 s | 3.01 s | 4.34, 4.79 and 6.14, for 3, 10 and 1 banks. The only seed with three aborts |
| The delay doubles per bank or link | 1.33 s | 2.06 s | 4.34, 4.46, 4.58 and 5.19 |
| And each abort probes the replicas | 1.21 s | 1.60 s | 4.34, 4.46, 4.58 and 4.73 |

The second row still missed the limit, because a retry sends its first probe only after 0.75 steps. `test_pauses.py` keeps the worst seed.
The fix has not been measured with this fault on separate machines.

## Messages, terms and takeovers

The product had gained membership, standbys, range checks that a bank opens, streaming, sparse terms and native TLS calls.
A model that wrote none of it added 11 checks, for 35 in all: 27 of safety and 8 of timing and status. It read the message
definitions and the term logic.

| Question | Rejected | Chosen |
|---|---|---|
| How to see messages | A proxy that ends TLS, which would replace the code under test | A wrapper of three `Connection` methods in each node |
| Which payloads to compare | All, for their cost | One in 16 by a checksum of the header, so both ends choose the same ones |
| What a restarted coordinator must hold | Every reported step, because its standby commits while it is down | Every step that it voted for, and every term that it sent. Without standbys, the old rule applies too |
| How to hit the time between an early release and its commit | A trigger in the product | Count the attempts whose sum and both seeds reached a bank, and which never committed |

`absences` follows the new documents in three ways, each of which allows more. A server is absent only if all of its coordinators
or all of its workers are. A private job may commit steps that were announced before a bank's outage. A restart need not await a
bank that is already deferred, or any bank if the node returns as the standby. No limit in seconds changed.
A second model read the new `absences` and `durability`, and found that each allowance follows from the documents.

`tests/test_checker.py` has 24 new corruptions. Three edits of the product, in one private job on loopback, each failed one check:

| Mutant | Check | Violations |
|---|---|---|
| A retry reuses the seed of its queued material | `material` | 613. `randomness` and `audits` passed, because the logged fingerprints were still fresh |
| A coordinator does not wait for `ChecksPassed` | `range_results` | 25 |
| `term.v1` is not written | `durability` | 1. A first schedule missed it, because no coordinator restarted with its disk |

The first runs on one machine had false alarms from the checker itself:

- Copies of a broadcast within one millisecond were equal lines, which count once.
- One `TermSeed` rightly goes to every collector of a server, and a checkpoint's term is longer than a step's.
- In a private job, a bank that skips to a checkpoint downloads it. It holds only the state of early stopping.
- At a load average of 116, `duotrain status` took over a minute and prolonged a pause of 5 s. The query now runs beside the fault.

## Tenth and eleventh checks on separate machines, as of commits 373ab62 and 41fa714

Three jobs ran at once on 10 virtual machines with 34 cores in all, at a median of 64% to 80% CPU use. Each had 6 banks, 40,000 rows,
batches of 1,024, and a standby and 3 workers per server. Round trips were 5 ms between the servers and 20 ms to the banks. Each check ran once.

Machines 0 to 2 and 3 to 5 held the servers, with the coordinators on the first two of each. The Adam job exchanged the two servers, and the
private job the orchestrator's two coordinators. The banks were on machines 6, 7, 8, 7, 8 and 9. Machine 9 had 100 Mbit/s for `bank-05` of all
three jobs and one replica.

| Second | Faults, with durations in seconds |
|---|---|
| 18 to 90 | Pauses of `bank-01` (2), the active orchestrator (5) and the active helper (8). Each active coordinator emptied, a worker killed, `bank-02` emptied, `bank-03` without consent. Pauses of `bank-04` and `bank-05` (3) |
| 98, 111, 124 | Power losses of 0 (4), 3 (4) and 2 (3) |
| 135, 146 | 5 isolated (5), and 1 isolated (8) |
| 160, 175 | Two pairs of coordinators: 0 and 4 against 1 and 3 (9), then 0 and 3 against 1 and 4 (9) |
| 190, 201, 214 | 7 cannot send to 3 to 5 (6), a power loss of 6 (3), a pause of 4 (8) |
| 228, 241, 260 | Power losses of 1 (3), of all machines (2), and of all server machines (2) |
| 275 | 3 loses power, and is destroyed and replaced. The delays and the rate limit end, so that the runs finish in time |

So each job had 8 power losses, 5 partitions, 6 pauses, 3 emptied directories, a kill and a replaced machine.
The second check lengthened two jobs, so that they would outlast the plan.

| | SGD, `wait`, 2 replicas | Adam, embeddings, `defer` | Private |
|---|---|---|---|
| Steps, on 373ab62 and 41fa714 | 900, 1,100 | 600, 700 | 1,200, 1,200 |
| Safety checks passed, of 27 | 27, 27 | 27, 27 | 27, 27 |
| Timing and status checks passed, of 8 | 5, 7 | 3, 3 | 3, 7 |
| Their violations | 3, 2 | 9, 13 | 11, 1 |
| Median step | 0.38, 0.36 s | 0.62, 0.57 s | 0.34, 0.42 s |
| Terms | 13, 13 | 11, 13 | 14, 13 |
| Restarts | 48, 48 | 41, 41 | 40, 40 |
| Dropped attempts | 88, 98 | 74, 64 | 260, 247 |
| Of those, after an early release | 22, 21 | | |
| Shapes of sparse terms | | 96, 59 | |
| Fingerprints of material | 170,125, 230,953 | 159,749, 201,551 | 212,526, 210,878 |
| Compared payloads | 31,392, 42,975 | 25,314, 33,965 | 36,502, 35,778 |
| Worst time from ready to commit | 2.16, 0.77 s | 6.11, 3.22 s | 5.99, 1.29 s |
| Worst gap with a spare worker | 1.77, 2.10 s | 2.85, 3.08 s | 2.54, 2.28 s |
| Worst gap with a standby | 3.67, 5.07 s | 6.96, 7.99 s | 6.71, 5.42 s |

No step was lost or changed, every digest was right, no material repeated, and no replaced coordinator extended the chain.

25. **A bank's congested link was blamed on workers**, on 373ab62. Three aborts said that `bank-05` could not reach the helper's worker 0, then 1,
    then 0, and nothing committed for 9 s, until the next fault. The private job had such aborts too. 3829f30, written independently, ignores
    silence that congestion explains. No such abort occurred on 41fa714.
26. **A private job's first step after a takeover or restart took 3 to 6 s**, on 373ab62. In one, `bank-05` sent its term 3.7 s after the
    announcement, and the others within 0.7 s. It probably dealt for a parameter task, but the record has no dealers. After 92e6df1 and
    c53763b, that job's worst restart took 1.29 s.
27. **A bank that had skipped to a checkpoint said `training` for up to 7.9 s at one step.** The jump cleared its step times, so the limit
    of a first step, 20 s, applied. 3a249dc fixes that, with a test. Neither check included the fix.
28. **A silent worker machine costs more than 5 steps**: 2.10, 3.08 and 2.28 s on 41fa714, against limits of 1.81, 2.84 and 2.09 s. The abort
    came 1.5 to 1.7 s after the partition command began. Open.
29. **A second takeover within a minute took 5.07 and 7.99 s**, against limits of 3.97 and 6.25 s. The new term began 3.1 and 4.6 s after the
    pause, with the documented doubled timeout, and the first step took the rest. Open.
30. **The Adam job missed further limits on 41fa714.** Four restarts took 2.03 to 3.22 s, and `bank-05` was deferred once after a server's
    outage. One step took 5.07 s without a fault, just after an outage. Three workers and two banks said `training` for 5.6 to 7.3 s at
    step 227, against a limit of 5.5 s; the servers had restarted three steps earlier. Open, and the causes are not established.

Two properties of the set-up make the timing results worse than a single job's, and no control run separates them from the product.
The slow link was probably oversubscribed: on 373ab62, `bank-05` was deferred for about 150 steps in a row, and the replica beside it was
11 steps behind when it was needed, which cost a gap of 3.37 s. And the limits use the whole run's median step, which includes the steps after
the delays had ended, whereas the product's timeouts follow the last 15 steps. The limits were the same in both checks.

## Twelfth check, as of commit f3f3922

An author of the product repeated that plan after the last source change, with the checker unchanged. All 27 safety checks passed in
each job, over 3,000 steps and 38 terms. The SGD job dropped 27 attempts after an early release. `docs/promises.md`
has the timing figures, with 2, 30 and 6 violations. Findings 28 to 30 recurred, so they stay open.

The Adam job had committed only 72 steps after 145 s. Its timeouts follow its recent steps, which were probably much slower than the
median of the whole run that sets the checker's limits. The next check should give each job a link of its own, as a control.
