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
