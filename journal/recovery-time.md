# Recovering within 2 s

## The problem

On separate machines, an empty helper took 2.92 s from ready to commit: 1.6 s to copy 45 payloads and
1.1 s for the first step, on machines whose median step took 0.76 s. A worker's restart followed by a
bank's power loss took 2.88 s.

Wrong guess: the copy is 60 MB and its fsyncs are the delay. The job was `fraud-team`, whose embeddings
make each summed gradient 2 MB. So the copy is about 90 MB, and one connection at 0.6 Gbit/s needs 1.2 s.
Only the head's server state was ever copied.

`benchmarks/recovery_time.py` reproduces this on one host, behind a proxy with that rate per connection.
Its limit of 1.2 Gbit/s per coordinator is what four connections carried between real machines
([wide-area.md](wide-area.md)). So it shows that the code reaches these rates, not what a given link allows.

## Options for the copy

| Option | Outcome |
|---|---|
| Vote after the head state, and copy older payloads in the background | Rejected: the server would vote before it has caught up, and a second disk loss would then lose payloads that a silo's replay needs |
| Compute the first step during the copy, and delay only the commit | Rejected: the server would serve silos from a chain that it has not stored |
| A shorter default `checkpoint_interval` | Rejected by estimate: halving the copy costs 2% of all steps |
| Compression | Masked words are uniform |
| A sliding window, not batches of 8 | Kept. Alone, the copy of 49 payloads went from 1.43 s to 1.32 s (one run each), which is one connection's rate |
| **Four connections** | 0.70 s and 0.71 s in two runs, where the proxy allows 0.66 s |
| Warming the workers during the copy | Not built. The first step took 0.61 s and later ones 0.3 s. Nearly all of the difference is in the update, which has no material in advance after any abort |

The additional connections open at the first payload request and close after the synchronization, so a
restart without a copy opens none. Each has two requests in flight. They need no fencing, because they carry
only payloads, and each is verified by its digest. If one closes with a request in flight, the session ends,
and the next resumes from the stored files.

## Fixed waits

| Wait | Change | Gain by itself |
|---|---|---|
| Reconnection backoff of up to 0.25 s | 0.05 s, except after a refusal or for many silos | Ready to session: 0.13 and 0.19 s before, 0.04 s twice after |
| 1 s for a ping on a half-open connection, however long it had been silent | Earlier silence counts | Up to 1 s, on a simulated clock |
| The first probe of a session came at 1.5 s, from an assumed step of 2 s | At most 0.5 s, if a retry can help | 1 s, on a simulated clock |
| A restarted replica's old connection stayed in the attempt until a probe | Its new subscription pings the old connection | Not timed |
| All replicas replayed at once | The orchestrator delays its welcome to standbys | 0.89, 1.30 and 1.31 s without it; 0.40, 0.67 and 0.74 s with it, alternately |

Throttling the standbys' feeds was rejected: the two servers would have to choose the same replica, and the
helper's window of 8 records is most of a replay. A silo subscribes only after both welcomes, so one server
can set the order. The standbys' replay now overlaps the second step instead: it took 0.55 to 0.65 s, against
0.27 to 0.59 s.

Imports are not on this path: a node counts as ready after them. A silo's child processes do start later.

## Results

Seconds from ready to commit, old and new code alternately, with correct digests. The runs had 8 cores of
a host at load averages of 19 to 112. `docs/recovery.md` has the commands.

| Restart | Before | After |
|---|---|---|
| Empty helper | 1.98, 1.79, 2.07 | 1.32, 1.19, 1.32 |
| of which until the copy ends | 1.50, 1.26, 1.50 | 0.74, 0.60, 0.63 |
| The helper's workers | 0.72, 0.63, 0.64 | 0.59, 0.49, 0.56 |
| Both replicas of all banks | 0.99, 1.66, 1.11 | 0.43, 0.77, 0.50 |

An empty orchestrator took 1.32 s in one run.

## What remains

- With a first step of 1.1 s, as on the machines with high steal time, an empty server would need about 1.9 s.
  That is an estimate, with little margin.
- The overlapping failure was not reproduced. A second fault 1.2 s after the first recovery costs a detection
  and another step, so the limit holds only if the first step commits before it. The shorter backoff makes that
  more likely, and does not ensure it.

## A shorter copy

The fourth [promise check](independent-check.md) measured 2.2 to 2.9 s for an empty coordinator. The figures below are from
the checker's deployment: 12 virtual machines of 4 cores per job, with round trips of 5 and 20 ms. *Loaded* means that a
real-time process took 25% of every core in bursts of 5 ms, beside up to 13% of real steal time on the coordinators' machines.
That gives the old code 2.20 to 2.87 s for `fraud-team`, like the check.

A trace of an unloaded copy of 96 MB showed 0.86 s on the network, with the store busy for 30% of that time. Plain TCP needed
0.33 to 0.58 s for 26 MB on the loaded machines, with 1, 2 or 4 connections. A fixed receive buffer and a minimum
retransmission timeout of 50 ms changed nothing. So the link is the limit, and only fewer bytes help.

| Option | Outcome |
|---|---|
| Omit the server state of older records | Already so. The bytes are the summed silo gradients |
| Overlap the copy with its hashes and fsyncs | Already so |
| Compute the first attempt during the copy | Rejected again: the server would welcome silos and accept an attempt before it has caught up. It would hide about 0.3 s, by estimate |
| A shorter interval, with checkpoints as they were | Rejected by estimate: each cost 0.26 to 0.53 s in `fraud-team`, so 5% to 13% at an interval of 8 |
| **A checkpoint runs beside the next step, and silos verify it by digest** | A checkpoint adds about 0.07 s to `fraud-team` and 0.03 s to `benchmark`, against 0.3 and 0.25 s (rough medians). The two changes were not timed separately |
| **A default interval that keeps 16 MiB of sums**: 14 steps for `benchmark`, 8 for `fraud-team` | The loaded copy ends after 0.4 to 0.8 s, and once 1.08 s, instead of 1.2 to 1.5 s |
| An interval of 4 for `fraud-team` | Rejected: 1.55 to 1.95 s against 1.65 to 2.01 s, in six restarts each. The 6 MB checkpoint stays, and more restarts begin with one |
| No prefetch for the second step until the first has its rows | Wrong guess. Medians of 1.03 s with it and 1.005 s without, in 50 alternating restarts, and the second step took 0.77 s instead of 0.61 s |
| Two update tasks per worker for Adam | Not kept: 1.21 against 1.25 s, as medians of 10 restarts. Its median step was 0.71 against 0.79 s in that one pair of runs, which may be noise |

Traces of the first step showed smaller delays:

| Cause | Change | Gain by itself |
|---|---|---|
| Each of 14 silos caused its own read of one payload, ahead of the update's state | One read | 0.12 s of reads in the traces. None visible in the total |
| The checkpoint was copied last, on one connection | It goes first | 0.08 to 0.15 s of tail in the traces. Not timed |
| The first plan under `defer` computed the row counts of 600 steps | At most 32 steps per plan, unless there are debts | 0.04 to 0.07 s in the traces |
| A snapshot could be 5 s old | [Every second](silo-snapshots.md#every-second-on-separate-machines) | With the first two rows, a power loss of all machines took 1.48 to 1.71 s unloaded, against 1.51 to 2.02 s |
| The first announcement queued behind the replay, and dealers waited until they had nearly caught up | Replays wait up to 0.2 s for the first attempt, and material needs no record | A power loss of all machines took 1.55 to 1.79 s loaded, against 1.74 to 2.00 s |
| Pruning waited for the next commit | It follows the second silo's verification at once | Restarts just after a checkpoint copied 4 payloads instead of 13 in 2 of 4 cases for `fraud-team`, and in 0 of 4 for `benchmark`. The worst case is the same |

### Results

Seconds from ready to commit. The old code was emptied 46 steps after a checkpoint, and the new code at the end of an
interval, where its copy is largest. The new ranges include the last few intermediate versions.

| Restart | `benchmark`, before | After | `fraud-team`, before | After |
|---|---|---|---|---|
| Empty coordinator | Not measured | 0.56 to 1.10 (8) | 1.79, 2.01 | 1.26 to 1.73 (8) |
| The same, loaded | 1.44 to 1.61 (4) | 0.87 to 1.35 (24) | 2.20, 2.39, 2.87 | 1.35 to **2.21** (26), median 1.69 |
| All machines, loaded | 1.30 to 1.39 (3) | 0.82 to 1.34 (6) | 1.84 to 1.93 (3) | 1.55 to 1.79 (6) |

**The aim of 1.3 s is missed for `fraud-team`, and 3 of its 26 loaded restarts exceed 2 s**: 2.03, 2.06 and 2.21 s. A restart
that copies nothing takes 1.07 to 1.35 s there, with a median step of 0.72 to 0.79 s. About half of that is Adam's update with
its 31 MB of material, so the next gain must come from a cheaper update.

Steps per minute, old and new code alternately, without the load:

| Job | Set-up | Before | After |
|---|---|---|---|
| `benchmark` | `main_job.py local`, 8 cores, 250 steps | 376, 394, 292, 311 | 375, 418, 308, 318 |
| `fraud-team` | The same, 100 steps | 188, 190, 190, 175 | 181, 189, 184, 190 |
| `benchmark` | Separate machines, 53 s | 152, 195, 165 | 155, 186, 168 |
| `fraud-team` | The same | 111, 66, 86 | 106, 73, 88 |

The differences are within the noise, which would hide a cost of about 3%. The digests of the `main_job.py` runs were correct,
and the others stopped before a model existed. Earlier pairs on 10 cores of a host at a load average of 29 favoured the old
code: 382, 375 and 308 against 378, 366 and 217 for `benchmark`, and 200 and 173 against 164 and 162 for `fraud-team`.

The author of these changes also ran the checker once per job, with 760 and 420 steps and 22 faults, before the change to pruning. Both runs passed all 21
checks. The worst restarts took 0.81 and 1.66 s, and the worst failovers in a one-way partition 3.23 and 4.87 s. A server
machine's healed partition took up to 1.65 and 2.17 s to resume, which no check limits. In the fourth check, about 0.9 s of such a
time passed before the coordinators reconnected. That is unchanged.

One run of the cluster tests exposed an unrelated race. A helper that was killed while it closed its database left
`chain.sqlite-journal`, and the read-only `read_history` then failed with SQLite's "attempt to write a readonly database".
Changing `journal_mode` is a transaction with a rollback journal, at both open and close, and only a writer can roll one back. The
reader now rolls back a temporary copy. No record was at risk.

## All faults on separate machines, before 0.2.0

These figures were in the manual of 6bd944d. They come from the [promise checker](../checker/README.md#on-several-machines)'s deployment: 14 banks on 8 virtual
machines of 4 cores, and 2 such machines with 4 workers per server. Round trips were 5 ms between the servers and 20 ms to the
banks. The machines' speeds vary. *Loaded* means that a real-time process took 25% of every core.

| Until the next commit, from the node being ready or the fault's end | `benchmark`, `wait`, 2 replicas | `fraud-team`, `defer` |
|---|---|---|
| Median step, for comparison | 0.31 to 0.45 s | 0.45 to 0.79 s |
| A coordinator with an empty state directory, at the end of an interval (10 and 12 restarts) | 0.56 to 1.10 s | 0.83 to 1.73 s |
| The same, loaded (24 and 26 restarts) | 0.87 to 1.35 s | 1.35 to **2.21 s** |
| Power loss of every machine, loaded (6 restarts) | 0.82 to 1.34 s | 1.55 to 1.79 s |
| Power loss of one server machine or of all banks (worst) | 0.79 s | 1.28 s |
| Power loss of both coordinators' machines (worst of 4) | 1.04 s | 0.97 s |
| A coordinator on a replaced machine (1 restart) | 1.39 s | 1.33 s |
| A partition that cut off a server machine (worst of 7) | 1.04 s | 1.08 s |

**With Adam on loaded machines, a restart can miss the 2 s target**: 3 of those 26 restarts of an empty coordinator did. The copy
usually ends 0.4 to 0.6 s after it is ready, and the first step takes another 1.0 to 1.5 s. With 43% steal time on the
orchestrator's machine, a first step took 1.8 s.

While one bank machine was down, paused or isolated, the longest gap between commits was 1.08 s with replicas and 2.05 s with
deferral. If it reached the orchestrator but not the helper, the gap was up to 3.9 s, and 5.0 s when loaded. It grows with the
step time.

At commit 67450d3, the same two jobs ran once each on 12 machines of 8 cores, with power losses. The worst restart took 0.92 s and
1.44 s, and the longest gap during a failover 2.73 s and 1.48 s. **The 2.73 s exceed the 2 s limit**; all 14 banks had paused
together. On one machine, the next commit after a 4 s partition between two of a server's workers took 2.1 to 2.3 s.
