# An independent check of the promises

## Problem

The tests under `tests/` were written with knowledge of the implementation, and most run under
`duotrain local`. `checker/` was written by a model that read only the design, the README, `docs/`
and `--help`. It deploys by `docs/deployment.md` and judges what users are told. Its README lists
every promise with its check, or the reason that it has none.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| How to see a lost step | Comparing final logs: a step that is lost and trained again leaves equal logs and, under `wait`, an equal digest | Poll `log`, `status`, the endpoints and the silos' heads during the run, and compare each with the final chain |
| How to see a missing fsync | `duotrain log` before a restart, which could recover the write-ahead log for the node | Read a copy of the database before each restart |
| How to count fingerprints | The final `audit` alone: a restore erases the lines that a reused seed would repeat. Removing duplicates by file offset hides the same bug | Follow each file from its size at every process start |
| How to find activations without knowing them | Recomputing them in float64, which does not give the fixed-point words | Test every 2 KiB of each payload for uniformity, and refuse arrays in text and undocumented files |
| How to search for weights | Single values: by estimate, 200,000 weights would match timing figures by chance | Pairs of consecutive words, and triples of decimal numbers |
| How faults reach a recorder | A request directory | The fault command signals the process itself, and a file lock delays the restart |

## Evidence that the checks can fail

- `tests/cluster/faults/test_checker.py` applies 24 corruptions to a real record, at least one per check, and plants 6 leaks.
- Restoring both servers from backups (step 47 to step 26) made `reported_steps` and `durability`
  fail. The product halted with the documented message and committed nothing more.
- Wrong guess: `mode = "plaintext"` as a positive control for the scan. It passes, because the stored
  payloads are uniform in that mode too.

## Runs on loopback

Each had 3 cores of a loaded machine and 2 workers per server. Faults were kills, SIGTERM, pauses and
emptied, copied and restored state directories. Each job ran once.

| Job | Steps | Faults | Steps off schedule | Worst time from ready to commit | Failed checks |
|---|---|---|---|---|---|
| `demo`, 4 silos | 600 | 10 | 0 | 0.69 s | None |
| `benchmark`, 6 silos | 160 | 12 | 0 | 1.11 s | None |
| `fraud-team`, 5 silos, batch 1,024, `defer` | 220 | 14 | 57 | 0.92 s | `late_parties` |
| `demo`, 4 silos, Adam, 2 replicas, `defer`, validation | 500 | 22 | 24 | 0.84 s | `late_parties` |
| `demo`, 4 silos, `defer` with a window of 10 steps | 500 | 20 | 77 | 0.35 s | None |
| `demo`, 3 silos, 2 replicas; also two killed hosts, one of them replaced, and a killed recorder | 700 | 9 | 0 | 0.22 s | `late_parties`, `completeness` |

These runs had no lost or changed step, wrong digest, partial batch, repeated fingerprint or plaintext.
They cannot show a missing fsync, since a kill keeps the page cache.

## Findings, as of commit 1eaea2c

1. **A node that is down when the run ends never finishes.** The others exit with 0, and it stays in
   `connecting`. A replica that was killed at step 603 of 700 and started after the end got no model;
   restarting the servers did not help within 12 s, as they wait for all the other banks. Killing one
   node right after the export record left one node running in 3 of 4 trials: the silo itself, the
   worker itself, and, for the helper, its worker. Every bank had the model in those trials.
2. **A paused helper or helper worker is not named for 6.6 to 7.0 s.** Until then the orchestrator
   reports `training` and an empty `waiting_for`. It then names working banks for about 0.4 s, with
   `abort` reasons such as `bank-00 is disconnected`. A paused silo was named in under 1 s.
3. **A silo names both servers when one party is missing**: while another bank has not yet connected
   for the first time, and while only the helper is down.
4. `audit` fails on a healthy worker's state directory.
5. A worker always reports `committed_step` 0.
6. `storage.md` omitted `status.json`, `process.lock` and the head's `rewind_hash`, and did not say
   that the head is a map. The checker's first parser failed on that.

All six are fixed; [run-end.md](run-end.md) covers the first three.

## Runs on separate machines, as of commit 7c64130

A second model, which also read no source, ran the unchanged checker on 12 virtual machines of 4 cores:
2 per server with 4 workers, and 8 for 14 banks with 500,000 rows. Round trips were 20 ms to the banks
and 5 ms between the servers, with no bandwidth cap. Traffic went through tunnels that use the machines'
cores, and their processors differ, so the times are approximate. Each job ran once.

A power loss dropped every write that was not fsynced. In the first two runs it hit each role, both
coordinators 0.5 s apart, and all machines at once, first by a fixed plan and then at random. One
coordinator's machine was destroyed and replaced by an empty one: the orchestrator's in the first run,
and the helper's in the second.

| Job | Steps | Power losses | Partitions (one-way) | Pauses | Kills | Worst time from ready to commit | Failed checks |
|---|---|---|---|---|---|---|---|
| `benchmark`, `wait`, 2 replicas | 800 | 24 | 5 (2) | 2 | 4 | 3.32 s | `recovery_time`, `late_parties` |
| `fraud-team`, Adam, `defer`; 347 steps off schedule | 600 | 17 | 4 (2) | 6 | 3 | 3.09 s | `recovery_time`, `deferral` |
| `benchmark`, `wait`; only single bank machines fail | 300 | 12 | 0 | 0 | 0 | 1.64 s | None |

No step was lost or changed, no batch was partial, none of 64,661 fingerprints repeated within its run,
and the scan found no plaintext. Every silo and replica had the digest of both servers' replays.
The largest server process had 330 MB. The third run was added to test whether one bank machine alone
causes finding 7. It does not.

| Restart | Ready to commit |
|---|---|
| Server machines or processes, with their disks | 0.52 to 1.48 s |
| One bank machine, with a replica or `defer` | At most 0.74 s |
| One bank machine, with neither | 0.92 to 1.64 s |
| An empty orchestrator, near step 110 | 0.94 s |
| An empty helper, at step 236 | **2.07 s** |
| All bank machines, or all machines | **3.09, 3.12 and 3.32 s** |

### Findings

7. **The 2 s recovery limit is missed when all banks restart together.** They connect within 0.3 s and
   then catch up, which took 0.8 to 3.25 s per node in the worst case. The restarts were 20, 40 and 41
   steps after a checkpoint. The empty helper spent 0.89 s copying 241 records and 40 payloads.
8. **Under `defer`, the first step after a restart of the helper's machine can defer healthy banks**:
   5, 3 and 6 of 14 in three cases, the last with no `late` abort. The documents say that training waits
   for every bank after a coordinator restarts, and that a responsive silo always contributes.
9. Finding 2 also holds for a partitioned helper, which was named after 6.8 s.
10. The `deferral` failure is probably the checker's misreading. A silo gave 3.75 times its average, and
    `job-file.md` says that it may "add" 3 times. The checker bounds the total. The document's 75% figure
    follows only if the bound is on rows above the schedule, which reached 2.61 times the average.
    The check is unchanged, because its correction is less strict and needs an independent review.
11. **`check --with` predicts 36% to 41% too little**; see below.

### The deployment guide, as a new user

Five machines of 2 cores each held one party: two servers with one worker each, and three banks with
the `benchmark` job. Each made its own identity, and only certificates, the consortium file and `check`
results were exchanged. The package was copied, not installed from a wheel.

The 150 steps gave the reference's digest at every bank, and no node was left running. No silo process
had a listening socket. `export` to safetensors, `predict`, `report` and `audit` worked. The machines
lacked the `onnx` package, so a bank's export was converted elsewhere; ONNX Runtime's scores for 2,000 rows
were within 2e-16 of `predict`.

| Source | Steps per minute |
|---|---|
| Measured, from the first commit to the last | 118 |
| `check` by one party alone | 98 to 147 |
| `check --with` all parties, when the two servers had measured at the same time | 70 |
| `check --with` all parties, measured one at a time | 75 |

Wrong guess: that the simultaneous link measurements explained the 70.

## Repeat on separate machines, as of commit 7669f7f

A model that read no source repeated the `fraud-team`, Adam, `defer` job once, with the same machine
sizes, round trips and limits. The two `wait` jobs, and so replicas, were not repeated for lack of time.

The fixed plan gained a power loss of all bank machines, and the random plan ran for 60 s instead of 90 s.
In all there were 15 power losses, 4 partitions (2 one-way), 5 pauses and 3 kills. The helper's
coordinator machine was destroyed and replaced as planned. Its other machine was destroyed and replaced
too, because it had 42% to 53% CPU steal time; the replacement had 20%. The median step took 0.76 s,
against 0.4 to 0.5 s before. Steal time is the likely cause, but no control run confirms that.

**16 of 17 checks passed, and `recovery_time` failed.** All 600 steps committed, 191 of them off schedule,
and none was lost or changed. All 14 banks and both servers' replays had the digest `40146fe4218e`.
None of 23,083 fingerprints repeated, the scan found no plaintext, and the largest server process had 347 MB.

| Restart | Ready to commit | On 7c64130 |
|---|---|---|
| All machines | 1.77 s | 3.09 s |
| All bank machines; the first two steps deferred 7 of 14 banks as late | 1.64 s | Not in this job |
| An empty helper, at step 191 | **2.92 s** | 2.07 s |
| Other server machines or processes | 1.02 to 1.81 s | 0.52 to 1.48 s |
| An orchestrator worker machine, with a bank machine's power loss 1.2 s after it was ready | **2.88 s** | |
| One bank machine or process | At most 0.95 s | At most 0.74 s |

12. **An empty helper still misses the 2 s limit.** Copying 195 records and 45 payloads took 1.6 s,
    and the next step 1.1 s. In the other violation, the second fault aborted the first attempt.
13. Finding 8 did not recur: the first step after each coordinator restart had all 14 banks. But
    **one healthy bank was deferred for two steps** after the helper's worker machine was replaced.
    The orchestrator had counted it as late for 43 s of that outage.

### Review of two changes to the checker

- **The deferral bound** now applies to rows above the schedule. That is as strict as its purpose requires:
  the 75% figure, which predates the change, follows only from this reading. The largest addition was
  2.65 averages and the largest total 3.67. No corruption in `tests/cluster/faults/test_checker.py` exercises this bound.
- **`finished.v1`** is documented, so the scan must accept it, and still searches it for weights and statistics.
  That is weaker than the purpose requires: as with `rewind.v1`, neither its size nor its structure is
  checked, so activations or gradients in it would pass.

## Gaps in the checker, as of commit 7a1f715

A model that read no source listed the promises again and compared them with the checker. No check
was loosened. `tests/cluster/faults/test_checker.py` has a corruption for each addition, and for the deferral bounds.

| Gap | Addition |
|---|---|
| Any content passed in `finished.v1`, `rewind.v1`, `state.lock`, the fingerprint log and the database's records | Strict formats. `finished.v1` must name the export record on every node |
| Only the database was read before a restart. The other server would repair a payload that was not fsynced, and hide it | Every retained payload is hashed before each restart |
| The model was judged by the digest in the silo's own `result.json` | The checker hashes `model.safetensors` itself, and compares the validation metrics |
| Findings 8 and 13 were found by reading the record | `healthy_deferrals`. On the earlier records it reports exactly those 14 deferrals and that one |
| A replica or deferral that never took over would pass | `failover` |
| Stored debts, the steps of checkpoints and exports, event fields, the snapshots' mode, storage keys in files | `records`, `files` and the scan |
| A commit without a bank after a coordinator's restart; `/health` naming banks for a server | `absences` and `late_parties` |

The documents give no limit for a failover. A first limit of 2 s failed seven gaps of 2.0 to 2.8 s in
the earlier records, six of them with a median step of 0.76 s. `slow-banks.md` gives the gap in step
times, so the limit became 2 s or 5 median steps, before any new run. One earlier gap, of 8.03 s after
a one-way partition, still exceeds its limit of 8 s.

Seven loopback runs of `demo` with 25 or 30 faults each, over `wait`, `defer`, replicas and Adam,
tested the additions. Four passed every check.

14. **After SIGTERM of the helper, the orchestrator named all five banks and not the helper**, for the
    whole outage of 2.9 s. It went from `connecting` to `waiting` 10 ms after the connection closed.
    This occurred once.
15. `storage.md` omitted the `type` key of `finished.v1`. Fixed.
16. Both runs with replicas failed `completeness`, because one standby had logged no fingerprint. A standby
    computes no rows, so this is probably the checker's error. The check is unchanged; see [Idle standbys](#idle-standbys).

## Third check on separate machines, as of commit a944b08

The same model ran both jobs once, at the same time, on 12 virtual machines each. Machine sizes, round
trips and limits were as before. Both runs got the union of the two earlier fixed plans, then 100 s of
seeded random faults. Each had 26 power losses, 9 partitions (4 one-way), 9 pauses, 5 kills, 4 emptied
state directories and 2 destroyed and replaced machines: the orchestrator's two in the first run, and
the helper's two in the second.

| Job | Steps | Median step | Fingerprints | Digest | Checks passed |
|---|---|---|---|---|---|
| `benchmark`, SGD, `wait`, 2 replicas | 1,100 | 0.36 s | 42,901 | `df57766d83b3` at 28 nodes | 20 of 21 |
| `fraud-team`, Adam, `defer`; 333 steps off schedule | 1,000 | 0.56 s | 38,327 | `7c9198c4ba8b` at 14 nodes | 20 of 21 |

**Both failed `failover`.** No step was lost or changed, no batch was partial, no fingerprint repeated,
no retained payload was missing after a power loss, and the scan found no plaintext. The digests equal
both servers' replays. The largest server process had 308 MB. Findings 7, 8, 9, 12 and 13 did not recur.
The plans had no SIGTERM. The loopback run of finding 14, repeated once with its seed after the fix,
passed all 21 checks. That is weak evidence, because the finding was a race.

`recovery_time` passed for the first time with these jobs: the worst of 37 restarts took 1.24 s in the
first run, and the worst of 34 took 1.93 s in the second. [recovery.md](../docs/automatic-recovery.md#recovery-time)
has the time for each kind of fault.

17. **A bank machine that cannot send to the helper stopped training for 8.40 s and 9.81 s**, against
    limits of 8.0 s and 8.8 s, although a replica or deferral was available. The first abort came after
    6.4 s and 7.0 s, and three and four more followed, as each worker connection and each of the machine's
    banks was given up separately. The documents promise only the 6 s detection, so the limit is the
    checker's. Steal time was at most 13% in the first run. In the second it was 16% and 11% on the helper's
    machines and 32% on one bank machine. The opposite direction cost 7.3 s and 7.85 s. Open.
18. **The metrics endpoint prints a traceback with the exception's message** when its client has closed
    the connection: `BrokenPipeError`, four times in each run at one bank. `monitoring.md` promises one line
    without the message. No protected value appeared. A search of the output found this; no check does. Open.

What went wrong in the procedure:

- **A steal test before the runs predicted little.** With every core busy for 8 s, each chosen machine lost
  under 1%, and each replacement under 5% in 3 s. Over the runs, machines lost 1% to 18% of their busy time,
  and one bank machine of the second run 36%. The two healed partitions that took over 2 s to resume (2.15 s
  and 2.27 s) coincided with 57% and 59% on the orchestrator's worker machine.
- Wrong guess: that such machines would be faster than the earlier ones. A first start, with 1,900 and 1,400 steps,
  made 104 to 114 steps per minute. It was discarded before any fault, and the runs were shortened.
- The coordinators' machines were destroyed soon after a checkpoint, so only 11 and 13 payloads were copied.
  Each coordinator was therefore also emptied 47 steps after a checkpoint, which copied 51.

## Fourth check on separate machines, as of commit b2df535

A model that read no source repeated the third check once, after the fixes for findings 17 and 18, with the
same prepared jobs, plans, machine sizes, checker and limits. No fault was omitted, and nothing was rerun.

| Job | Steps | Median step | Fingerprints | Digest | Checks passed | Failed |
|---|---|---|---|---|---|---|
| `benchmark`, SGD, `wait`, 2 replicas | 1,100 | 0.44 s | 42,960 | `df57766d83b3` at 28 nodes, as before | 20 of 21 | `recovery_time` |
| `fraud-team`, Adam, `defer`; 382 steps off schedule | 1,000 | 0.58 s | 37,988 | `234cdfacd376` at 14 nodes | 19 of 21 | `failover`, `recovery_time` |

Every failure is one of timing. No step was lost or changed, no batch was partial, no fingerprint repeated, and
the scan found no plaintext. The digests equal both servers' replays. The largest server process had 337 MB.
**Finding 18 did not recur**: no node's output has a traceback.

**Finding 17 is smaller, and still open.** The one-way partition stopped commits for 7.43 s in the first run
(limit 8.2 s; 8.40 s before) and **9.04 s** in the second (limit 8.9 s; 9.81 s before). In the second, the two
aborts for worker connections came 0.07 s apart, after 6.3 s. `late: bank-01` followed at 6.9 s,
`bank-09 is disconnected` at 7.9 s, and the last attempt took 1.15 s. Steal time was then at most 6% on the
servers' machines, 1% on the partitioned one, and 59% and 24% on two other bank machines.
The opposite direction cost 6.97 s and 6.84 s.

19. **An empty coordinator missed the 2 s limit in four of six cases**, so finding 12 is open again. Each copied
    about 50 payloads. The other two took 1.30 s and 1.82 s, and the remaining 66 timed restarts took at most 1.80 s.

| Job | Empty node | Ready to commit | Until the copy ended | Steal time: worst server machine, worst bank machine |
|---|---|---|---|---|
| `benchmark` | Helper | 2.22 s | 1.5 s | 23%, 9% |
| `fraud-team` | Helper, on a replaced machine | 2.51 s | 1.2 s | 16%, 65% |
| `fraud-team` | Orchestrator | 2.94 s | 1.7 s | 32%, 24% |
| `fraud-team` | Helper | 2.81 s | 1.7 s | 25%, 24% |

The third check measured at most 1.24 s and 1.74 s for emptied directories with such copies. No control run
separates steal time from the shorter heartbeat tick as the cause. Each chosen machine again lost under 1% in
the test before the runs, and 3% to 48% during them.

Findings 17 and 19 led to the changes in [slow-banks.md](slow-banks.md#a-bank-that-reaches-only-the-orchestrator) and
[recovery-time.md](recovery-time.md#a-shorter-copy). The default `checkpoint_interval` now depends on the job, so `records`
computes it from the documented rule instead of assuming 50. The author of the product change wrote that; the fifth check [reviewed it](#review-of-the-change-to-records).

### Review of the change to the heartbeat tests

The tick went from 1 s to 0.25 s. The edited tests are as strict in seconds: 30 s of idleness, and a pause of 3 s
at 12 phases instead of 3. Detection is now required after 6.25 s instead of 7 s. Two tests that were not
edited had become weaker. Both are corrected, and pass:

- The slow link delivered a byte every tick, so every 0.25 s instead of every second.
- The pause of the process itself lasted 20 ticks, which no longer exceeded the timeout of 24. It now lasts three timeouts.

### Idle standbys

The documents require no fingerprint from a standby that never served: it computes no rows (`slow-banks.md`),
and a silo draws a seed for each attempt (`promises.md`). Finding 16 was the checker's error. Commit d46d9f9
tried a correction, after the runs above had been judged.

No record names the replica that served. It therefore exempted a standby only if no step with its
bank's rows committed during an outage of replica 0, and replica 0 kept logging a fingerprint for each such step.
Rejected: one fingerprint per bank, which would pass a standby that served and logged none.

All 28 standbys of the third and fourth checks served, some with only 4 fingerprints, and none was exempt. In a
loopback run with one killed replica, the two idle standbys were exempt and the one that served was not.
Two limits remained. A takeover without an outage can be missed if it lasts only a few samples of 2 s, and an idle
standby still fails if a step commits close to a fault of replica 0. A second review therefore found it
less strict than the check that it replaced, and it was reverted: a false alarm is the safer error. An exact check needs each
replica to log the attempts that it served. That review accepted the two corrected heartbeat tests.

## Fifth check on separate machines, as of commit 319963e

A model that read no source repeated the fourth check once, with the same jobs, data, plans, machine sizes and
limits. Each run had 26 power losses, 9 partitions (4 one-way), 9 pauses, 5 kills, 2 emptied bank directories and
2 destroyed and replaced machines. Each coordinator was also emptied where its copy is largest, at a checkpoint's
step or one before: once in the first run, and twice in the second. Nothing was rerun.

| Job | Steps | Median step | Fingerprints | Digest | Checks passed |
|---|---|---|---|---|---|
| `benchmark`, SGD, `wait`, 2 replicas | 1,100 | 0.31 s | 42,683 | `df57766d83b3` at 28 nodes, as before | 21 of 21 |
| `fraud-team`, Adam, `defer`; 484 steps off schedule | 1,000 | 0.45 s | 38,152 | `98ce45c7b056` at 14 nodes | 21 of 21 |

No step was lost or changed, no batch was partial, no fingerprint repeated, and the scan found no plaintext. The
digests equal both servers' replays. The largest server process had 341 MB. No node's output has a traceback.
**Findings 17 and 19 did not recur.**

| Seconds | `benchmark` | Limit | `fraud-team` | Limit |
|---|---|---|---|---|
| Ready to commit, worst of 37 restarts | 0.95 | 2 | 1.35 | 2 |
| The same, for a coordinator emptied at the end of an interval | 0.73, 0.85 | 2 | 0.83 to 1.06 | 2 |
| The same, for a coordinator on a replaced machine | 0.91 | 2 | 1.19 | 2 |
| Worst failover from a bank machine that is down, paused or isolated | 0.92 | 2 | 1.52 | 2.26 |
| Failover when a bank machine cannot send to the helper | 2.86 | 8 | 3.14 | 8.26 |
| The opposite direction | 3.60 | None: another outage had ended within 10 s | 3.48 | 8.26 |
| From a healed partition to a commit, worst | 1.49 | None | 1.91 | None |

The emptied coordinators copied 17 or 18 payloads in the first run and 11 or 12 in the second, within 0.33 s of being ready.

| Steal time, % of busy time | Orchestrator's machines | Helper's machines | Bank machines |
|---|---|---|---|
| `benchmark` | 2, 1 | 2, 6 | 1, 2, 6, 15, 18, 2, 10, 5 |
| `fraud-team` | 1, 1 | 2, 6 | 9, 7, 1, 7, 2, 13, 16, 1 |

During the worst restarts, one bank machine lost 47% in the first run and up to 40% in the second. The servers' machines
lost less than in the fourth check, whose misses coincided with 16% to 32% there. So this pass does not outdate the
[misses on loaded machines](recovery-time.md#a-shorter-copy).

20. **The orchestrator printed an internal error once in the second run**, and continued:
    `internal AttemptFailedError at orchestrator.py:258 _compute_record; report this as a bug`. The line has no
    timestamp. The only abort in its interval of 13 s was `bank-07 is disconnected`, at step 530, after a power
    loss of that bank's machine. Three aborts for a helper worker machine preceded the interval by under 2 s. A
    search of the output found this; no check does. The third and fourth checks' output has no such line.
    An attempt's failure message and its lateness remedy ended in the same event loop iteration. The second, an expected
    abort, was logged as internal because its type was not among the expected errors. This cause is inferred from the
    logged frame; a unit test reproduces the line, and passes with 5cb3d21.

`bank-11` had no fault and was deferred for steps 948 and 949, while its machine had 22% steal time. No server had an
outage then, so the documents allow it.

### The new promises

| Promise | Record |
|---|---|
| A bank with stalled connections is late after about 2.5 to 3 s, and one partition costs one retry | Each of the four partitions caused one abort that named both banks, after 2.62 to 2.93 s. `failover` would still accept the 6 s timeout |
| A stall at a paused or cut-off server defers no bank | `healthy_deferrals` passed |
| A step that runs beside a checkpoint commits after it | `records` and `order` passed, with 78 and 125 checkpoints |
| A checkpoint adds about a tenth of a step | The next step's median was 0.32 s against 0.30 s, and 0.49 s against 0.42 s |
| Snapshots every second | The record does not show the interval. Every silo node ended with two snapshots of mode 0600, and a power loss of all banks took 0.95 s and 1.20 s |

### Review of the change to `records`

It is as strict as before: the list of checkpoint steps must still equal the expected list. The expected interval follows
`job-file.md` and uses only the job file, not a value that the product reports. It is 14 and 8 for these jobs. In both
records, removing, doubling or shifting one checkpoint fails the check, and so do the fourth check's records, whose interval is 50.

## Sixth check on separate machines, as of commit 5cb3d21

A model that read no source repeated the fifth check once, with the same jobs, data, plans, destroyed machines, emptied
coordinators and limits. Nothing was rerun. The first run was faster than before, so its last 4 pauses and its last
power loss came after its last step.

| Job | Steps | Median step | Fingerprints | Digest | Checks passed | Failed |
|---|---|---|---|---|---|---|
| `benchmark`, SGD, `wait`, 2 replicas | 1,100 | 0.28 s | 41,960 | `df57766d83b3` at 28 nodes, as before | 21 of 21 | |
| `fraud-team`, Adam, `defer`; 412 steps off schedule | 1,000 | 0.50 s | 38,520 | `36181f8eabea` at 14 nodes | 20 of 21 | `recovery_time` |

No step was lost or changed, no batch was partial, no fingerprint repeated, and the scan found no plaintext. The digests
equal both servers' replays. **Finding 20 did not recur**: no node's output has a traceback or an internal error. It had
occurred only once, so the unit test is the stronger evidence of its fix.

| Seconds | `benchmark` | Limit | `fraud-team` | Limit |
|---|---|---|---|---|
| Ready to commit, worst of 34 and 36 restarts | 0.95 | 2 | **3.20**, then 1.59 | 2 |
| The same, for a coordinator emptied at the end of an interval | 0.64, 0.65 | 2 | 1.03 to 1.22 | 2 |
| The same, for a coordinator on a replaced machine | 0.95 | 2 | 1.59 | 2 |
| Worst failover from a bank machine that is down, paused or isolated | 0.97 | 2 | 1.85 | 2.48 |
| Worst failover in a one-way partition between a bank machine and the helper | 3.00 | 8 | 3.94 | 8.48 |
| From a healed partition to a commit, worst | 1.46 | None | 2.28 | None |

| Steal time, % of busy time | Orchestrator's machines | Helper's machines | Bank machines |
|---|---|---|---|
| `benchmark` | 3, 2 | 2, 6 | 1, 14, 0, 3, 2, 1, 2, 8 |
| `fraud-team` | 9, 7 | 3, 9 | 4, 7, 2, 8, 16, 7, 2, 20 |

21. **After a power loss of both coordinators' machines, the second run committed 3.20 s after they were ready** (limit 2 s).
    The coordinators had recovered after 0.3 s, the banks reconnected after 1.2 to 1.4 s, and the first step took another
    1.8 s. No attempt was aborted. The orchestrator's machine had 43% steal time then. That began before the fault: the
    neighbouring steps took 0.83 to 1.27 s. The same fault took 1.32 s earlier in the run, and at most 0.70 s in the first
    run. No control run separates steal time from the product as the cause. [The reconnection is fixed](first-step.md), but
    a first step on so slow a machine can still miss the limit.

The power loss after the first run's end left a finished worker with an empty `status.json`, for which `duotrain status`
reports that there is no status file. That file is documented as never fsynced, and `finished.v1` was intact.

## Seventh check on separate machines, as of commit 80cf1d2

A model that read no source repeated the sixth check once, with the same machine sizes, round trips and limits. The earlier
plans and scripts were lost, so it rebuilt [the plan](#the-fault-plan) from this journal and fixed it before the runs. Each run
had 34 power losses, 10 partitions (4 one-way), 9 pauses, 5 kills, 2 emptied bank directories, 4 emptied coordinators and
2 destroyed and replaced machines. The jobs were lengthened to outlast the plan, so no earlier digest applies. The last
fault ended near steps 1,355 and 886. No start was discarded, and nothing was rerun.

| Job | Steps | Median step | Fingerprints | Digest | Checks passed |
|---|---|---|---|---|---|
| `benchmark`, SGD, `wait`, 2 replicas | 2,000 | 0.32 s | 75,287 | `eaf0b7552417` at 28 nodes | 21 of 21 |
| `fraud-team`, Adam, `defer`; 729 steps off schedule | 1,300 | 0.51 s | 49,066 | `b4836b1551b3` at 14 nodes | 21 of 21 |

No step was lost or changed, no batch was partial, no fingerprint repeated, and the scan found no plaintext. The digests
equal both servers' replays. All 14 standbys served, each with at least 38 fingerprints. The largest server process had
390 MB. No node's output has a traceback or an internal error.

| Seconds | `benchmark` | Limit | `fraud-team` | Limit |
|---|---|---|---|---|
| Ready to commit, worst of 57 and 48 restarts | 1.39 | 2 | 1.42 | 2 |
| The same, for a coordinator emptied at the end of an interval | 0.72 to 0.84 | 2 | 1.09 to 1.42 | 2 |
| The same, for a coordinator on a replaced machine | 1.39 | 2 | 1.33 | 2 |
| The same, for workers on a replaced machine | 0.71 | 2 | 0.83 | 2 |
| The same, after a power loss of both coordinators' machines (4 each) | 0.63 to 1.04 | 2 | 0.82 to 0.97 | 2 |
| The same, of one server machine | 0.48 to 0.79 | 2 | 0.77 to 1.28 | 2 |
| The same, of all bank machines | 0.27, 0.70 | 2 | 0.78, 0.84 | 2 |
| The same, of all machines | 0.89, 0.95 | 2 | 1.28, 1.31 | 2 |
| The same, for a killed server process | 0.59 to 0.78 | 2 | 0.83 to 1.08 | 2 |
| Worst failover from a bank machine that is down, paused or isolated | 1.08 | 2 | 1.94 | 2.57 |
| Failover when a bank machine cannot send to the helper | 3.40 | 8 | 3.21 | 8.57 |
| The opposite direction | 2.83 | 8 | 2.97 | 8.57 |
| From a healed partition of server machines to a commit (7 each) | 0.74 to 1.04 | None | 0.94 to 1.08 | None |
| From the end of a pause to a commit, worst | 0.60 | None | 1.36 | None |

A healed partition is timed from the start of the command that ends it, which took 0.2 to 0.3 s. The sixth check's worst
times were 1.46 s and 2.28 s, before connection attempts overlapped. Its partitions' durations are unknown and its machines
were others, so that is not a controlled comparison. Each one-way partition of a bank machine caused one abort that named
both of its banks. The emptied coordinators copied 17 or 18 payloads in the first run, and 11 or 12 in the second.

| Steal time, % of busy time | Orchestrator's machines | Helper's machines | Bank machines |
|---|---|---|---|
| `benchmark` | 7, 5; their replacements 8, 18 | 6, 9 | 6, 2, 18, 7, 6, 12, 4, 1 |
| `fraud-team` | 3, 8 | 2, 11; their replacements 43, 12 | 20, 9, 4, 3, 6, 2, 12, 4 |

The second run's median step was 0.44 s before the replacements and 0.83 s after them. Its worst failover came after them.

**Finding 21 did not recur, and stays open.** The orchestrator's machine had at most 11% steal time during those eight
restarts, and 2% in the second run, against 43% in the finding. So its conditions were not repeated.

22. **The second run committed nothing for 4.19 s without an injected fault**, 190 s after the last one. No check failed,
    because `failover` judges only the gaps during a recorded outage. The next longest such gap was 1.55 s.

    | Seconds after step 1,118 | Event |
    |---|---|
    | 0.43 | The only abort, `late: bank-01` |
    | 1.7 | `bank-09`, on the same machine, has step 1,118. `bank-01` has logged no fingerprint for 2 s |
    | 3.42 | `caught_up` for `bank-01` |
    | 4.19 | Step 1,119 commits with `bank-01` deferred, and with rows of `bank-09`. So does step 1,120, 0.95 s later |

    So the retry did not need the late bank's rows, but committed only about one step time after that bank had caught up.
    Both coordinators reported `training` and an empty `waiting_for` throughout. That machine's recorder kept its
    heartbeat, and both worker machines were almost idle. Steal time was 42% on the helper's machine and 25% on the
    bank's. One possible cause is a network stall that also delayed `bank-09`; no packet or connection data was recorded
    to test that.

### A reproduction of finding 22

This part is by the product's author. The suspicion was that a retry waits for the late bank. No node awaits a write to a
silo, and a retry's dealers come from its own plan. But no test had stalled a single one of a bank's connections, so a proxy
did that for 2 s on loopback, with 4 banks under `defer`, three runs each:

| Stalled for 2 s | Aborts | `caught_up` for A | Longest gap | `waiting_for` after 1.8 s |
|---|---|---|---|---|
| The orchestrator's coordinator to bank A | `late: A` | 2.04 to 2.06 s | 0.53 to 0.55 s | Empty |
| That, and one worker to bank B | `late: A` | 2.00 to 2.01 s | 2.02 to 2.04 s | Empty |

All six gave the replay's digest. The retry does not wait for the late bank. The second row has every feature of the finding,
including a commit with B's rows and without A's just after A's return. With steps of 0.83 s, a stalled bank is late only after
about 3.5 to 4 s, so a stall of `bank-09` would have ended first. `bank-01`'s 3.45 s also fits four TCP retransmission
timeouts that double from 0.23 s. Packet loss at that machine therefore explains the record, although nothing proves it. A
shorter timeout was not tried: [it must exceed](slow-banks.md#a-bank-that-reaches-only-the-orchestrator) a slow uplink's queue.

The test of one-way partitions now covers each direction to either server, its coordinator alone and one worker alone: 12 cases
in place of 2. One new case failed at first through a wrong expectation. A bank sends the helper's coordinator only
acknowledgements and pings, so it rightly contributes until the window of 8 records is full. That case now runs 8 more steps before the
same assertions. A model that did not write the change reviewed it: the two earlier cases are as strict, the bank contributed
for exactly the window's length, and removing the probe of that connection fails the case. No case has several workers.

### The fault plan

Both jobs came from `checker prepare` with `--silos 14 --rows 500000 --workers 4`, and got each fault at the same time. O1 and H1
are the coordinators' machines, which also hold workers 1 and 3. O2 and H2 hold workers 0 and 2. B0 to B7 are the
`--silo-hosts` in order. `X>Y` drops only what X sends to Y. A number in parentheses is a duration in seconds, and a gap
runs from a fault's end to the next fault. The plan starts at step 20 and takes 15.5 minutes. Phases 2 and 7, and each
fault of phase 6, first wait for 8 commits.

| Phase | Faults, in order | Duration | Gap |
|---|---|---|---|
| 1. Power losses | O1, B0, H1, B2, O1+H1, B4, O2, B6, H2, all banks, O1 and 0.5 s later H1, all, O1+H1, B1, H1, B3, O1, B5, H2, B7, O2, B0, O1+H1, B3, all banks, all | 3 s until `checker run` starts | 8 s; 4 s after one bank machine; 11 s after all banks or all |
| 2. Partitions | H1, B1>H1+H2, O1, H1+H2>B1, O2, B0, H2, O1+O2>H1+H2, H1+H2>O1+O2 | 10 s; 12 s with B1 | 6 s; 4 s after B0 or B1 |
| 3. Pauses of a node or a machine | `orchestrator` (5), `bank-00` (4), `helper` (8), B2 (8), `helper-worker-0` (5), `bank-05` (4), `orchestrator-worker-1` (8), B7 (4), H1 (5) | As listed | 5 s; 3 s after a bank |
| 4. Kills | `orchestrator`, `bank-01`, `helper`, `bank-03` emptied, `orchestrator-worker-2`, `bank-00` emptied, `helper-worker-3` | 4 s; 3 s for a bank | 7 s; 4 s after a bank |
| 5. Emptied coordinators | `orchestrator` and then `helper` when `/health` shows the step before a checkpoint's, then each at a checkpoint's step | 0 s | One trigger starts every 13 s, and first waits for 2 commits |
| 6. Destroyed machines | O1 and then O2 in the first run; H1 and then H2 in the second | 100 to 110 s, for the replacement | |
| 7. Random faults | H2 isolated (8); power losses of H1 (7), O1 (6), O1 (7), O2 (8), B0 (4), B6 (4), B2 (3), B1 (7) | As listed | 3, 3, 6, 6, 8, 3, 7, 7 s |

Phase 7 is 100 s of draws from Python's `random.Random(7)`. For each fault, `choice` draws the kind from (power loss, power
loss, isolation, pause), the group from (O1, O2, H1, H2) and (B0 to B7), and the machine. `randint(3, 8)` then draws the
duration and the gap. Each isolated or destroyed machine got a `note --isolated`. A one-way partition got a plain `note`
for B1 alone, or for the four server machines.

Some faults overlapped a recovery. In phase 7, O1 lost power within 1 s of the restarted helper being ready, so that
restart is not timed. Each emptied bank was ready about when the next worker was killed.

## Eighth check, on one machine, as of commit 7e1b9a1

The product had gained sharded sums, silos that run ahead of the commit, links between sibling workers, P6, P7 and the privacy
bounds of deferral. A model that wrote none of it extended the checker. Unlike the first author, it read some source: the
deferral planner, and the end of the attempt ID, which `docs/storage.md` now documents.

| Question | Rejected | Chosen |
|---|---|---|
| How to test P6 and P7 from outside | Altering messages, which needs the product's code and which `tests/cluster/tampering` does | Run unchanged nodes without consent, with another job or with a unilateral `--steps`, and follow each silo's model file |
| How to treat exit status 75 | Accepting it from any node, which would loosen `exit_statuses` | Require it from a node whose port the checker occupies, and from no other |
| When an earlier deferred plan excuses a wait | Whenever two banks' outages overlap | Only if the helper's `deferred-plans.v1` showed such a plan for that step |

No existing limit changed. `failover` now skips a gap in which a privacy bound may forbid deferral. All runs were on one
32-core machine, at load averages up to 81, and each ran once. Every run had two or more hosts per server.

| Network | Job | Steps | Restarts | Worst time from ready to commit | Worst failover gap | Failed checks |
|---|---|---|---|---|---|---|
| Loopback | `demo` without silo weights or consent, with `early_end` | 300 | 5 | 0.24 s | | None |
| Loopback | `benchmark`, 5 silos, 2 replicas, `wait`, 31 random faults | 300 | 27 | 0.40 s | 0.26 s | `completeness` |
| Loopback | `fraud-team`, 7 silos, `defer`, 36 random faults | 400 | 31 | 0.72 s | 0.26 s | None |
| 12 network namespaces | `benchmark`, 14 silos, 2 replicas, `wait` | 570 | 19 | 0.49 s | 0.88 s | None |
| The same | `fraud-team`, 14 silos, `defer` | 420 | 16 | 0.78 s | 0.54 s | None |
| The same | `benchmark`, as above | 896 | 59 | 0.75 s | 1.06 s | None |
| The same | `fraud-team`, as above | 608 | 42 | 0.75 s | 0.89 s | None |

Only the last two rows used exactly that commit; the others used slightly earlier ones. `completeness` failed because no
random fault hit two banks' first replicas, so their standbys never served. The namespace runs pause every first replica. They
add killed and paused hosts, isolated hosts, a partition between sibling workers and a one-way partition. The first two ended
before their last faults, so the next two have more steps and the killed hosts earlier. None of these runs can show a missing fsync.

23. **After a 4.1 s partition between two sibling workers, the next commit came 2.1 to 2.3 s after its end**, in all three runs
    that reached it. After an isolation of 7 s, which exceeds the heartbeat timeout, the helper's machine needed under 1 s.
    The gap of 6.2 to 6.4 s fits both TCP's doubling retransmission timeout and the heartbeat timeout; no packets were recorded.
    The documents give no limit for a healed partition.

## Ninth check on separate machines, as of commit 67450d3

The unchanged checker ran the last two jobs above on 12 machines of 8 cores: 3 per server with 4 workers, and 6 for the 14 banks. Round
trips were 5 ms between the servers and 20 ms to the banks. Each job ran once, with five power losses (one of every machine), four
partitions, emptied and restored state directories, pauses, a bank without consent and an orchestrator with another job.

| Job | Steps | Restarts | Worst time from ready to commit | From a pause's end | Worst failover gap | Failed checks |
|---|---|---|---|---|---|---|
| `benchmark`, 2 replicas, `wait` | 390 | 59 | 0.92 s | 2.41 s | 2.73 s | `failover` |
| `fraud-team`, `defer` | 270 | 42 | 1.44 s | 2.91 s | 1.48 s | None |

P1 to P7 held in both, with the right digests.

24. **When the first replicas of all 14 banks paused within 0.33 s, nothing committed for 2.73 s**; the limit is 2 s. The orchestrator
    aborted step 25 three times, for 2, 5 and 7 late banks, and the last abort came 1.35 s after the second. The helper had
    restarted 3 s earlier, which may have raised those banks' adaptive timeouts. That guess was [wrong](#finding-24).

## Later work in commit 05ad4cc

That commit was never released, and the paths in this section refer to it.

### Finding 24

The cause of finding 24 is the retry delay, which doubled with each retry of a record: (2² - 1) steps of 0.45 s are 1.35 s. The timing
model in `tests/simulation/pauses.py` reproduces it without a restart. Each of 400 seeds pauses 14 banks at random times within 0.33 s:

| Planner | Median gap | Worst gap | Aborts of the worst seed, at second |
|---|---|---|---|
| 6bd944d | 1.38 s | 3.01 s | 4.34, 4.79 and 6.14, for 3, 10 and 1 banks. The only seed with three aborts |
| The delay doubles per bank or link | 1.33 s | 2.06 s | 4.34, 4.46, 4.58 and 5.19 |
| And each abort probes the replicas | 1.21 s | 1.60 s | 4.34, 4.46, 4.58 and 4.73 |

The second row still missed the limit, because a retry sends its first probe only after 0.75 steps. `test_pauses.py` keeps the worst seed.
The fix has not been measured with this fault on separate machines.

### Messages, terms and takeovers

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

`tests/cluster/faults/test_checker.py` has 24 new corruptions. Three edits of the product, in one private job on loopback, each failed one check:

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

### Tenth and eleventh checks on separate machines, as of commits 373ab62 and 41fa714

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

### Twelfth check, as of commit f3f3922

An author of the product repeated that plan after the last source change, with the checker unchanged. All 27 safety checks passed in
each job, over 3,000 steps and 38 terms. The SGD job dropped 27 attempts after an early release. `docs/promises.md`
has the timing figures, with 2, 30 and 6 violations. Findings 28 to 30 recurred, so they stay open.

The Adam job had committed only 72 steps after 145 s. Its timeouts follow its recent steps, which were probably much slower than the
median of the whole run that sets the checker's limits. The next check should give each job a link of its own, as a control.

## What the port changed

The fix of finding 24 [reached 0.2.0](bugs/retry-delay-compounds.md). The 11 further checks and the recording of messages were not ported, so the checker has 24 checks. It can run
standbys (`--coordinators 2`), and knows of spare workers.

The tenth to twelfth checks tested another [standby design](standby-coordinators.md#what-the-port-changed). The port changed the timeouts behind findings
[28](membership.md) and [29](standby-coordinators.md), but these three checks have not been repeated on it.

## The `material` check returns

Only this one of the 11 checks was ported afterwards, with a tap in the silos alone. A mutant that logs fresh root seeds but derives a task's seeds from the step fails it, and no other
safety check (`test_retry_that_reuses_its_material_fails_only_the_material_check`). The scenario `streaming-defer` passed it with 62,212 fingerprints over 26 faults.

The scan of payloads has covered whole words again since sums have 64 bits. A planted 48-bit mask on 64-bit words now tests that.
