# Local snapshots of a silo's state

## The problem

Training must resume within 2 s of a restarted node being ready. On separate machines (benchmark job,
14 banks with 2 replicas each, 20 ms links), a power loss of all bank machines took 3.32 s, and of
all machines 3.12 s. Every silo had connected after 0.3 s. The rest was replay: each downloaded the
checkpoint and up to 49 steps, and `caught_up` events took 0.8 to 3.25 s.

## Options

| Option | Outcome |
|---|---|
| A shorter `checkpoint_interval` | Rejected: a checkpoint pass costs a whole step on real links |
| A snapshot every 5 steps | Rejected by estimate: in a local run the silos share the disk that commits fsync, and faster steps would write more |
| A snapshot without fsync | Does not help after a power loss, which is the measured case |
| Store the state seeds in the snapshot | Not needed: a snapshot is taken when the *next* record arrives, so the replay always has one release. No seed reaches a silo's disk |
| **Chosen:** a snapshot every 2 s, or less often to keep all silos under 16 MiB/s, fsynced by a thread | The step pays one copy of the state per interval |

A snapshot is used only if it precedes the silo's head, which both servers check. The next record's
parent hash then ties it to the chain, and the next checkpoint is compared with it.

## Not measured

The separate-machine run was not repeated, and the effect on steps per minute was not measured. The
tests show only that a restarted silo replays from its snapshot and reaches the reference's digest.
[recovery-time.md](recovery-time.md) covers the order in which replicas catch up.

## Every second on separate machines

With [more frequent checkpoints](recovery-time.md#a-shorter-copy), a snapshot that is 5 s old usually precedes the newest
checkpoint, and the silo must download that too. The limit of 16 MiB/s was divided among all silos even where each has its own
disk. It is now divided only if the orchestrator has a loopback address, and the shortest interval is 1 s instead of 2 s.
