# The package layout

**Problem.** The fixes before 0.3.0 split files and left the directories flat. 17 modules lay at the top of the package. `data/` had 48
modules, and `coordinator/`, `training/`, `nn/`, `commit/`, `net/` and `silo/` 25 to 36 each. `tests/` had 51 loose files. The import test
compared only the top-level packages, so it missed two cycles: five modules in `data/` and two in `monitoring/`.

**Decision.** One commit moves about 590 files and changes no behaviour. A script produced it from one table of old and new paths, because a
move by hand would have conflicted with every change in progress. [Architecture](../docs/architecture.md#packages) has the result, and
`git log --follow` gives a file's earlier path. A journal sentence that names a commit keeps the paths of that commit.

| Option | Result |
|---|---|
| Move only the top-level modules | Leaves 48 modules in one directory. Not built |
| Put every module of a large package into a subpackage | `training/step.py` and each node's `process.py` are where a reader starts, so they stay at the top. Not built |
| A subpackage for each group with one job, if no cycle runs through it | Chosen. 23 new subpackages, and the packages `system`, `storage` and `reference` |
| Modules under the old names that import the new ones | Not needed: every import path in the user docs of d26514a and of today stays |

**The rule.** For each package, the graph of its modules and subpackages has no cycle. That is stricter than a graph of modules without cycles:
`a.b.x` may not import `a.c.y` if `a.c.z` imports `a.b.x`. Imports in functions and for annotations count. The rule excluded these groups:

| Group | Cycle |
|---|---|
| `nn/silo/` | `silo_model` imports `pytorch/`, which imports `silo_layers` |
| `load_balancer` in `coordinator/planning/` | `planner` imports `attempt`, then `worker_pool`, then `load_balancer` |
| `failure_detector` in `coordinator/planning/` | `silo_registry` imports it through `standby_delay`, so it is in `silos/` |
| `silo_state` in `training/silo_rows/` | It imports `model`, which reaches `silo_data` through `setup_results` |

**Code that had to change.**

| Cycle or upward import | Change |
|---|---|
| `features` imported the Parquet reader to name a row's part file | `describe_part_row` is in `data/sources/part_rows.py` |
| The metrics endpoint imported `Monitor` for an annotation | The protocol `MetricSource` |
| `commit/files.py`, now `storage/state_directory.py`, raises `DiskFullError` | The class is in `errors.py` |
| `inspection/formatting.py` imported the log audit, which moved up to `audit/` | `describe_audit_evidence` is in `audit/summary.py`. The plan missed this one, and the test found it |

**Names outside the code.** Messages, state files and model files hold no module name of duotrain. The jobs of the stored test runs name their
factories as `stored_modules:NAME`, so that file stays at the top of `tests/`. `create_fixtures.py` runs with an earlier release's interpreter, and
keeps that release's imports. Mutants name their targets in strings without the prefix `duotrain.`, so a search for imports misses them.

**Cost.** 14 benchmarks that import duotrain, among them `main_job.py`, also loaded under d26514a's interpreter before the move. To measure
d26514a, use its own copy, the copy from before the move, or a benchmark with `--tree`, which starts the other tree's nodes as commands.

**Checks.** The same tests are collected before and after, plus seven for the import rule. The demo from a wheel of the new layout has the digest
`bea551ace782`, as before the move. The main job's rate was not measured for this change.
