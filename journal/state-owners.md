# One owner for each kind of state

**Problem.** Six classes had 27 to 39 attributes each, with different lifetimes: the process, a session, a pipeline of attempts, the time between two commits.
A lifetime ended by resetting its fields one by one. A silo's new session, for example, reset five fields of the follower, and kept the ping detector of the previous helper connection.

**Decision.** Each lifetime is an object, and the next one is a new object. [Architecture](../docs/architecture.md#state-and-lifetimes) lists them.

| Option | Result |
|---|---|
| Mixins, or modules of functions on the large object | Shorter files with the same shared state. Not built |
| A `reset` method per lifetime | A new field can still be omitted from it. Not built |
| Pass each collaborator to each constructor | `PeerSession` would have about 20 parameters. Not built |
| An object per lifetime, and an immutable tuple of the longer-lived collaborators | Chosen. The tuples are `SiloNode`, `CoordinatorNode` and `Planners` |

The table counts the distinct attributes that a class assigns on `self`. *Reassigned* ones are also assigned outside its constructor.

| Class | Attributes | Reassigned | Lines of its file | New owners, with their attribute counts |
|---|---|---|---|---|
| `Monitor` | 39 to 17 | 23 to 8 | 477 to 416 | `StatusWriter` 11, `CommitProgress` 5, and five smaller ones |
| `SiloFollower` | 31 to 17 | 15 to 6 | 387 to 204 | `OutputWriter` 11, `ReplayPlan` 5, `PayloadUnmasker` 3 |
| `Silo` | 33 to 7 | 10 to 1 | 626 to 228 | `SiloComputation` 12, `SiloNode` 11, `ExitGate` 8, `SiloSession` 7, `OpenAttempts` 7, `SiloInputs` 7 |
| `Coordinator` | 27 to 4 | 6 to 1 | 520 to 284 | `CoordinatorNode` 18, `PeerSession` 7, `SiloAdmission` 5, `DiskFaultReporter` 3 |
| `Orchestrator` | 28 to 14 | 11 to 2 | 693 to 348 | `ProposalBuilder` 9, `Pipeline` 8, `StatusReporter` 8, `RecordSchedule` 7, `Planners` 6 |
| `SiloRegistry` | 31 to 22 | 10 to 4 | 389 to 296 | `SiloRoster` 7, `SessionLayout` 5, `CheckpointPruner` 3 |

**Equivalence.** A seed determines a simulated schedule's whole trace, with each message, disk call and event at its simulated time. Each split was compared with the
commit before it by the hash of `run_schedule(seed, is_verbose=True).trace`, with `is_wide` for every third seed. No trace differed: 20 seeds for each class, and 84 more for the
last two classes together. The simulation replaces the monitor's files, so only the unit tests cover `StatusWriter`.

**Two differences**, which those schedules do not reach:

- A silo refuses `Announce`, `Ping` and `Members` until it has checked the configs of the *current* session. It used to accept them under the previous session's.
  A correct orchestrator sends them only after `Subscribe`. `tests/unit/silo/test_session.py` has the test.
- A coordinator derives the options of an earlier setup version in each session. It used to overwrite its own in the first.

**Cost.** The source grew by 1,024 lines, mostly imports and constructors. A simulated step of 7 nodes makes 12,956 calls of Python functions in the package instead of 12,882.

**What failed.** The monitor's new field `_process` had the name of a field of the simulation's subclass, and 31 tests failed until it was renamed.
The mutant that keeps the workers' cached state after an abort had no reset left to remove. It now returns the old `Pipeline`, and the simulation still detects it.

**Left as it is.** `SiloRegistry` still has 22 attributes, of which 3 are callbacks and most are constant collaborators. `CheckOpener.discard_shares`, `SiloStatus.begin_session` and
`Shutdown.begin_session` still reset one to three fields each, because the rest of their state must outlive a session. `Helper` was not split.
