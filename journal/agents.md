# Agents: a set of signed statements as the only state

## Problem

A good model took ten trial runs, and the deployment guide needed 126 manual actions for each run at 16 organizations. A standing process per party removes them,
but adds a place that can start an unapproved run, lose a confirmed one or train one twice. Its disk can be old or empty, and the orchestrator's can lie.

## Decision

Every fact is a statement that its party signs: a submission, an amendment, an approval, a rejection, a cancellation, a slot assignment or an outcome. A run's ID is the hash
of its submission, so an approval binds the whole job. A run's state is a function of the set of statements (`agent/runs.py`). Agents exchange inventories on each connection and send what
the other lacks. The audit log is the store, so the two cannot disagree.

Only the chosen options were built. The others were rejected by reasoning, without measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Shared state | A set that only grows | A queue at the orchestrator: the others would act on its word. A replicated log with positions: an old disk reuses positions, which needs epochs and a repair protocol |
| Store | One append-only file with a checksum per line | SQLite beside an audit log: two writes per fact, and a crash between them |
| Transport | Lines of JSON over the standard `ssl` module | The nodes' `Endpoint`: it refuses a peer with other parties, so a joining bank would split the agents until every file was replaced |
| Outliving the agent | A runner process per run, which holds a lock and works while `launch.json` is unchanged | Nodes as the agent's children: `Supervisor` kills them with it. Stored process IDs: an old disk would signal unrelated processes |
| Concurrent runs | Slot k adds 1000 k to each port | A proxy in the agent: jobs would die with it, and it would carry every share. Ports chosen per run: a firewall change, or a wide range. A stride of 100: the guide's own 7400 and 7500 collide |
| Checking a job | A child process | In the agent: planning an untrusted job takes memory and may import PyTorch, which an idle agent would keep |
| Memory limit | The runner adds up its nodes' private memory ten times a second | cgroups: they need delegation, which containers often lack. `RLIMIT_AS`: it counts the mapped row cache, and applies per process |
| Trial runs | The job key `training.trial` makes the export release zeros | Omitting the export record: the end of a run, late silos and the release rules all depend on it. Deleting the file at the bank: no protection |
| The end of a run | All banks' outcomes, or both servers' | One server's: it could lie. Only the banks': one dead agent would hold a slot |

Three cases needed more than the set:

- **A retired certificate** makes old statements unverifiable for an agent with an empty disk. Each agent signs its own statements again with its current key. An approval carries the seed of
  a private run, so a bank's count survives even if the submitter has left.
- **A withheld approval.** A bank's approval reaches only the orchestrator, the bank loses its disk, and it approves the same seed again. Once the first approval reappears, the bank refuses to start its run.
- **The rate limit** applies only to a member's own submissions. Applied to relayed ones, it would slow an empty server's recovery to 256 runs per hour.

## Measurements

`benchmarks/agent_sweep.py`, with 14 banks and both servers on one 32-core machine. The machine was busy (load average 57 to 100), and each row is one execution.

| Case | Result |
|---|---|
| A sweep of 8 `demo` runs and one more, 200,000 rows, 100 steps | All 9 digests equal the reference's. At most 4 trained at once |
| Its first commits | 2.2 to 3.2 s after the slot's assignment |
| The main job, 2 million rows | First commit 6.0 s after the last approval with a cold cache, and 2.7 s with a warm one |
| An idle agent | 68 to 73 MB resident. NumPy is loaded, and avoiding it was unnecessary |

Two sweeps of 8 runs with 2 banks each took 24 random faults: kills, stops and pauses of agents, stopped runners, and old or empty disks at the banks and at one server.
All 16 runs finished, with the reference's digest at both banks.

## Wrong guesses

- A reload cancelled the agent's tasks, and one sometimes survived. On Python 3.11, a `TaskGroup` drops a cancellation that coincides with a child's error, and every agent closes its connections
  at the same reload. The second-month test hung on it. Replication now uses `run_first`.
- The first version published each outcome twice, from a `Run` that was derived before the first publication.
- Reading the code found that a policy edit takes up to 0.4 s to load, in which the old policy could reject a run for good. The agent now decides only while its files are the loaded ones.
- `Supervisor` gives up after five transient failures, which suits `local`. Under agents, ten seconds of a full disk would have cost a manual approval by every party.

An independent check later found [faults](bugs/agent-faults.md) and [misuses of statements](bugs/agent-statements.md) that this design had missed.
After their fixes, two consortia with a standby and a bank's replica took 60 faults during 52 submissions: kills, stops, pauses, reloads, a lost link to the helper's agent, and old or empty disks.
No submission was lost. The 23 approved runs finished, with the reference's digest at every bank machine that still had the result, and the other 29 started no node.

## Partitions, and servers on several machines

A second independent check used network namespaces behind a router that drops packets silently (`benchmarks/routed_network.py`), on one machine with a load average of 30 to 200.
`benchmarks/agent_faults.py` gives each server two machines and a standby. It keeps every replaced disk, so a step that was trained twice would show as two record hashes.
Its checks found each of four violations that were planted in a copy: a lost run, a wrong digest, an unapproved start and a second chain.

| Seed | Banks | Random faults | Of which partitions, disks | `submit` confirmed, failed | Runs approved, withheld | Digests | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 3 | 28 | 8, 10 | 16, 1 | 8, 15 | 24 | 0 |
| 2 | 3 | 36 | 7, 14 | 29, 0 | 11, 30 | 35 | 0 |
| 3 | 3 | 62 | 18, 25 | 35, 2 | 15, 37 | 47 | 0 |
| 4 | 14 | 53 | 15, 16 | 52, 1 | 11, 69 | 156 | 0 |
| 5, after the fixes | 3 | 46 | 16, 13 | 46, 0 | 17, 47 | 51 | 0 |

In each, a run first went on with every agent cut off, paused and killed, and then finished on both standbys. All jobs were `demo` jobs under `wait`, without bank replicas.

| Directed case | Result |
|---|---|
| Every machine but one bank gets an empty disk, while that bank's agent is cut off | The pending and the finished run came back from that bank, and nothing trained again |
| The same with old disks, from the middle of the finished run | The restarted nodes halted, because a bank had seen a later record. The run was `finished` again once the partition ended |
| The router passes only the guide's firewall table, with three machines per server | Four runs trained at once, and finished on the standby with the reference's digest |
| A cancelled run's standby and worker keep their ports, because their agent is dead | The next run in that slot refused them and finished |
| A server's second machine is lost before a run | The run waited 15 s for its worker. The coordinator also waits for it at the end, which held the slot for 20 s |
| 22 machines, 14 banks, a sweep of 8 `demo` runs and one more | 9 right digests, 4 at once |
| 22 machines, the main job with 2 million rows and 30 steps | First commit 4.0 s after the last approval with a cold cache and 1.9 s with a warm one. One run had 441 steps per minute, and four had 704 together. They shared the cores, so this is not the `sweep` profile's ratio |

The random faults found nothing. Reading the code and directed cases found [three faults](bugs/agent-connections.md).

## Limits

- The rate limit does not bind a server, or two members that relay for each other. Only the limit per party does, so they can fill the other agents' disks and memory up to it.
- A sudden allocation can exceed the memory limit between two checks.
- A bank that has left cannot approve an amendment, so a release without it needs nodes that are started by hand.
- A server's key for the silos depends on the job and the banks, and not on the run's ID. Two runs of one job share it, but every mask derives from it and a random attempt ID.
