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

## Limits

- The rate limit does not bind a server, or two members that relay for each other. Only the limit per party does, so they can fill the other agents' disks and memory up to it.
- A sudden allocation can exceed the memory limit between two checks.
- A bank that has left cannot approve an amendment, so a release without it needs nodes that are started by hand.
