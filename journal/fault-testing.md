# Testing the promises with real processes

## Problem

The simulation runs the commit code, but not the nodes around it: connections, workers, a silo's
child processes, its data cache and its checkpoints. A final digest is also too weak a check. An
acknowledgement before fsync gives the right digest in every run that has no power loss.

## Design

`tests/support/fault_injection/` starts each node with its real command behind a wrapper. The product has
no test hooks.

| Part | Choice | Why |
|---|---|---|
| Kill points | A node kills itself at the first occurrence of each point that matches a pattern | A written list of points misses a new message type. A pattern covers it, and one run covers 10 to 25 points |
| Timing | The orchestrator is held before it commits a chosen step | A small job ends in under a second, so a fault after a sleep can miss the run |
| History | One `O_APPEND` file for all processes. Claims are written before they take effect, evidence after | This orders events by real time without clocks, and a kill cannot hide a claim |
| fsync and full disks | A small `LD_PRELOAD` library | SQLite writes and syncs in C, where a Python wrapper sees nothing. A small tmpfs needs privileges |
| Network | A TCP proxy with its own address for each client and listener | One-way partitions and half-open connections need no firewall. A blocked direction delays bytes, as TCP does |
| Supervision | The test's own, which restarts a node only after SIGKILL or a finished run | `duotrain local` stops every node at the first final error, so it cannot show that the others survive |

`promises.py` checks each history for P1, P2 and P5. Five planted bugs show that it can fail, and
each is reported under its own promise only:

| Planted bug | Promise | Digest |
|---|---|---|
| Acknowledgement before the write | P1 | right |
| Record without fsync | P1 | right |
| Payload without fsync | P1 | right |
| Doubled step | P2 | wrong |
| Skipped silo | P5 | wrong |

## Results

One 32-core host, shared with other work (load average 20 to 150), so the times are upper bounds.

| Run | Size | Violations |
|---|---|---|
| Kill points | 26 runs, 338 kills: orchestrator 113, helper 92, silo 59, workers 74 | 0 |
| Random schedules, seeds 0 to 47 | 827 restarts, 198,000 events | 0 |
| Random schedules with kills of child processes, seeds 100 to 129 | 444 restarts, 123,000 events | 0 |
| One random schedule on 14 silos, batch 4,096, server layers 512-128-1 | 37 restarts in 102 steps | 0 |
| The helper crashes after the orchestrator has stored step 9,001 | 9,010 steps in 132, 174 and 188 s | 0 |

`FAULT_SEEDS=100:130 pytest tests/cluster/faults/test_random_faults.py` runs other seeds. A seed fixes
the job and the faults, but not how the processes interleave.

## Bugs found

The expectation was that kills in the commit would find the bugs. They found none, and neither did
the random schedules: the simulation had covered that code. Every bug was in a silo's inputs or in
the handling of an error, and most came from asking what a process rereads when it restarts. Each
was reproduced before it was fixed.

| Fault | Effect | Fix |
|---|---|---|
| A data file is replaced, then a child process restarts | **Wrong model, no error.** Only the main process compared the content with its scan | The main process sends the expected digests to its children |
| The warm-start file is replaced for every silo, then they restart | **The run finished on the other file.** Silos compared it only with each other | The first record pins it, as part of each silo's table digest |
| A table is replaced before the first commit | Other silos kept row indexes from the old sizes. Eight steps committed before a plan check stopped one | A silo compares the sizes at every welcome |
| A silo's consortium file has an old worker list | The run stalled while every status said "training" | The welcome carries the worker count |
| A silo's cache is damaged and its disk is full | All parties halted with "report this as a bug" | Only that silo stops, with the cause |
| One corrupt TLS record before the welcome, or 8 half-open connections within the heartbeat timeout | The silo exited for good | It retries after every refusal, and stops only on `Finish` |
| A silo's disk is full at the export | The silo exited for good | It waits for space |
| A server's disk is full | The cause was only in the status file, on that disk | It also goes to standard error |
| A child process fails at every start | It was restarted forever | The silo stops after 5 failures in a row |

## Mistakes in the tests

- The first test of a PyTorch module required the reference's digest. Such a module sums rows in
  float64, so it is specified with a tolerance. The largest difference was 2.3e-14 after 8 steps.
- The first test of a damaged cache passed without testing anything: a table of 300 rows has no
  memory-mapped file. It now has 100,000 rows.
- One Adam run differed from the reference by 3e-4, from before its first fault on. The optimizer's
  source was being edited while the nodes started. That is the likely cause, but it is not proven.
  No run on a fixed copy of the source has differed. Run long suites on a copy.
- A kill point was the first message of a type. When a contribution's seed began to go out during the
  parent attempt, the unchanged test stopped killing at the contribution's words, and it had never killed
  between two halves. A point's name now includes the sum or payload, and the seed, half or part. The 18
  runs that cover the servers' and workers' messages and a silo's sends made 332 kills, 108 of them at
  contributions, partial sums and openings, with no violation.

## Not covered

- Power loss. The history shows that fsync precedes each claim, but no test here drops unsynced
  pages. The simulation does.
- A silo's child processes have no kill points. They are killed from outside.
- A helper or silo that is down when the orchestrator ends the run waits for it after a restart.
  `duotrain local` then starts the finished nodes again; an operator has to stop it.
