# The independent check of release 0.3.0

## The question for separate machines

A killed process keeps the page cache, so one machine cannot show a missing fsync. Do the standby's terms, the banks' votes, the final plans
and the pipelined commit survive real power losses of one, several and all machines, while steps are streamed, deferred and exported?
And does a coordinator's memory level off with 60 banks, which are too many processes for one shared machine? Eight machines of 4 cores are the fewest
that give each server two machines, and put no majority of the banks on one.

## The promises

A model that wrote none of the product listed them from the documents. [The checker's README](../checker/README.md#promises-and-checks) has every
check with its evidence, and the promises that it cannot see. These are P1 to P7, and what this release added to them:

| Promise | Source | Check | Aimed at by |
|---|---|---|---|
| P1: no reported step is lost, changed or reported early | [Promises](../docs/promises.md) | `reported_steps`, `durability`, `agreement` | Every run; power losses |
| P2: strict order, and the reference's model at every bank | The same | `order`, `records`, `digests` | Every run |
| P3: no plaintext in a server's files | The same | `plaintext` | Every run, and its backups |
| P4: no seed or attempt ID repeats | The same | `randomness`, `audits` | Every run |
| P5: no partial batch, and the bounds of deferral | The same | `batches`, `absences`, `deferral`, `privacy_bounds` | Every run |
| P6 and P7: one model, at an allowed step, of the agreed job | The same | `consent`, `attempts` | `early-release`, `exports`, `rewound-release` |
| A takeover needs no operator and loses no step, also at both servers and with old disks | [Standbys](../docs/standby-coordinators.md) | `completeness`, `durability` | `streaming`, `lost-disks` |
| An abort discards the streamed material | [Streaming](../docs/streaming.md) | `randomness`, `digests` | `streaming`, `streaming-defer` |
| A lost worker changes no result, also during a top-up | [Lost workers](../docs/lost-workers.md) | `digests`, `batches` | `top-ups` |
| An overflow costs a retry, and no narrow step follows | [Narrow sums](narrow-sums.md) | `narrow_sums`, `digests` | `overflow`, `overflow-defer` |
| Both servers' loss halts the run until a rewind, after which a private job only repeats its release | [Recovery](../docs/recovery.md), [Releases](../docs/releases.md) | `rewinds`, `consent` | `rewinds`, `private-rewinds`, `rewound-release` |
| A run of 0.2.0 resumes with its digest | [Compatibility](../docs/compatibility.md) | All | `upgrade`, `upgrade-defer`, `upgrade-private` |
| A confirmed submission is never lost, starts only with every approval, and trains once | [Agents](../docs/agents.md#faults-and-trust) | `benchmarks/agent_faults.py` | Concurrent runs |
| A server's memory is bounded | [Storage](../docs/storage.md#what-grows-with-the-step-count) | `resources`, `memory_growth` | 60 banks under `defer` |

## Method

The checker records `/health`, `/metrics`, `status`, `log`, the events, the banks' heads and models, and each seed's fingerprint while the faults occur.
It compares them with the final chain and its central replay. It does not see messages inside TLS.

- **Scenarios** ran one at a time on machines of 4 cores, with 4 to 20 banks, the `demo` model and batches of 256 rows.
- **Power losses** hit three jobs at once on the eight machines: a private one, `defer` with 10 banks and a planted overflow, and one with an export every
  10 steps. About every 12 s, one or all machines lost their unsynced writes, or one could send nothing for 5 s. `random-faults` ran on each beside that.
- The four timing checks did not count, because the machines were oversubscribed and the one-way partitions had no `note`.

## Findings

No run lost or changed a step, gave a wrong model, repeated a seed or stored plaintext.

1. **After a rewind's approval, a silo reported an abandoned step as committed**, in the state `training`, until its first new record. A node resumed
   that number from its last status file. The file now has the rewind count. Test: `test_silo_reports_no_abandoned_step_after_the_approval`.
2. **Each aborted attempt left up to 5 MB at a coordinator until a full garbage collection.** See [below](#a-coordinators-memory).
3. **`audit` reports a finding for a coordinator that was active, went down and missed the end**, because its directory has no standby marker. That hit
   3 of the first 20 runs on other machines. `local` marks such a directory. The evidence now names the replica, and a coordinator counts as a standby
   if its server's other replica has a longer chain. The party's name alone would have hidden a restored backup behind older evidence.
   Without the successor's evidence the finding stays, so the checker's audit of a single host still omits that directory. Test: `test_replaced_coordinator.py`.
4. `term.v1` gained a field that `docs/storage.md` lacked. The scan refuses any undocumented byte, so it failed every run with standbys until both were updated.
5. A replaced coordinator that restarts with the final export showed `finishing` with step 298 of 300, from its old status file. It now reports the step of the stored end.
   Test: `test_coordinator_that_restarts_alone_after_the_end_reports_the_last_step`.

These alarms were the checker's own:

| Alarm | Cause |
|---|---|
| Payloads that are not uniform | A narrow sum's high bits are 0. Earlier checks missed that, because the end of a run prunes those payloads. The scan now tests their low 48 bits, and reads the backups too |
| A commit without a bank, just after the helper's restart | The servers confirmed a record that the orchestrator had decided before the crash |
| A standby without fingerprints | It had never been active |
| A standby reported steps up to 0.131 s before their commit, 36 times | Its clock was 0.170 s behind the active coordinator's, by a UDP exchange with a round trip of 2 ms. The default limit is 0.1 s. With the measured offset as `--clock-skew`, the same records pass |

The first `top-ups` scenario passed without one top-up, which only a counter in a copy of the source showed. With 10 banks, a late bank's rows change most
other counts. With 20 banks and pauses of the 8 smallest, a run had 8 top-ups, and a fault ended 4 of them.

## The review of the checker

A second model, which wrote neither the product nor the checker, repeated the check on 08f7e4fc and 9292340c. It also reviewed those four corrections, and the audit of finding 3.

| Correction | As strict as the promise? | Evidence |
|---|---|---|
| Narrow sums | **No.** The scan knows no payload's width, so it accepts a 48-bit mask on any payload with small values | Of planted payloads, it reported those without a mask or with one of 40 bits, and missed a 48-bit mask on words of 60 and of 64 bits. `tests/cluster/privacy` tests the exact width. In 59 real payloads of 53 bits, the top 12 bits were uniform |
| A decided record | Yes | It exempts one commit, and only one that precedes the restarted coordinator's first `training` or `waiting` event |
| No fingerprints | Yes | One coordinator in the 36 runs had none, and it had no `begin_term` event |
| Clock offset | Only up to the limit, which was about one step's time | The 36 runs used the default of 0.1 s. At the end of the power-loss runs, the clocks were within 0.044 and 0.021 s, and no report there preceded its commit time |
| A replaced coordinator's audit | Yes, and stricter than before | The joint audit now includes a standby that missed the end. Six did, each after a fault within 1.5 s of the last commit |

On a single clock, four reports of the helper preceded the logged commit time by 2 to 7 ms. The helper confirms first, but its disk was replaced before its log was read, so only the orchestrator's later time remained.

**One scenario crashed the checker.** The scan searched for the weights of the host's last coordinator. An emptied standby that missed the end has no log, so the scan omitted the weights
without a message, and in `overflow-defer` it had no value at all. It now searches for the weights of every coordinator of the host. The same run's state and records then passed.
Tests: `assert_empty_standby_hides_no_weights` and `test_scanner_accepts_statistics_without_a_pair_of_values`.

08f7e4fc passed although it had the [stale record count](bugs/lost-votes-second-coordinator.md), which loses steps. No scenario restores every bank while both servers' current coordinators are down, so only the simulation tests that fix.

## A coordinator's memory

All runs used `defer` and the benchmark model, unless stated. *Live* bytes are those of glibc's `mallinfo2`.

| Run | Helper's coordinator |
|---|---|
| 16 banks, a pause every 3 s | Resident: 118 MiB at step 217, 168 at 837, 173 at 3,031, 195 at 5,595. Its standby stayed at 89 to 97 |
| 10 banks, a forced collection every 12 s, or 7 aborts | It freed 30 to 38 MiB each time, and 51 to 58 stayed live |
| The same with the fix | It freed under 1 MiB |
| With the fix: `demo`, 12 banks, 2,819 steps and 224 faults of banks | Live after a collection: 17,071 KiB at first, and 17,537 at the end |
| With the fix: 60 banks on the eight machines, 476 faults of banks | Resident: 165 MB at step 172, 203 at 599, 207 at 1,140, 222 at 2,135, 235 at 2,615 |

A cancelled task keeps its `CancelledError` until someone retrieves it. The traceback's frames held the attempt's arrays, in a cycle with the task. The collector counts
objects and not bytes, so it seldom reached them. `discard_futures` now retrieves the error. A forced collection after each abort was rejected, because it would delay the retry.
Test: `test_discarded_task_keeps_no_local_variable_alive`.

The run with 60 banks was still growing when it was stopped at step 2,615, without a digest. From step 933 on, the three threads' malloc arenas
grew from 33 to 47 MiB, the touched part of the main heap from 83 to 97 MiB within an unchanged size, and the other anonymous mappings by about 1 MiB.
The smaller runs suggested fragmentation, which was mostly a wrong guess.

With 60 banks on three loopback addresses, batches of 512 rows and a kill, emptied disk or pause of a bank about every 5 steps, the live bytes grew too. Under `local` with only
pauses they did not, in 347 steps. `tracemalloc` counted about 40 payloads of 1.2 MB, where the caches hold 22. Each silo's link kept its last requested half, a view of the whole payload, in a local
variable until its next request. So a coordinator grew by one payload per bank that had ever requested one. Test: `test_link_keeps_no_requested_payload_alive`.

One run each, the orchestrator's coordinator in MiB. *Live* is the minimum over 2 s. Both runs were stopped early, without a digest, and the helper restarted once in the first.

| Step, about | Before: live | Before: resident | After: live | After: resident |
|---|---|---|---|---|
| 30 | 48 | 128 | 46 | 122 |
| 460 | 90 | 186 | 60 | 167 |
| 960 | 114 | 228 | 67 | 177 |
| 1,990 | | | 67 | 187 |
| 3,190 | | | 68 | 194 |

The live bytes are now flat from step 900 on. **The resident memory still rose, by 10 and then 6 MiB per 1,000 steps, and no run shows where it stops.** That is freed memory: at the helper,
one `malloc_trim` took 2.3 ms and lowered it from 192 to 156 MiB. It also split the heap's huge pages, from 68 to 12 MiB, and [they save processor time](allocator.md#later-huge-pages),
so no node calls it. Closed connections wait for a full collection, which came after about 1,600 and 2,400 steps and freed no visible part of the live bytes.

## Counts

A *term* is a `begin_term` event, at a start, a takeover or a standby's return. A power loss of all machines counts as eight, and each hit all running jobs.

| Commit | Check | Runs | Steps | Kills, SIGTERM, pauses | Emptied, restored | Power losses | Terms | Rewinds, upgrades, overflow warnings | Seeds compared | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 1c9f0982 and renames | Power losses | 3 | 11,000 | 26, 34, 60 | 27, 0 | 49 | 65 | 0, 0, 2 | 160,476 | Finding 3, once |
| After 9cfd5274 | Scenarios | 17 | 11,263 | 158, 49, 202 | 50, 0 | 0 | 233 | 5, 3, 9 | 170,627 | Finding 3, twice |
| Just before b4fcca01 | Power losses | 3 | 6,500 | 6, 13, 34 | 18, 0 | 21 | 36 | 0, 0, 2 | 100,585 | Finding 4 |
| 7cd3cac9 | Scenarios | 14 | 9,200 | 205, 62, 184 | 89, 27 | 0 | 228 | 5, 3, 6 | 154,363 | None |
| 08f7e4fc, seed 47 | Power losses | 3 | 6,500 | 36, 43, 97 | 39, 0 | 32 | 56 | 0, 0, 2 | 102,715 | None |
| 08f7e4fc, seed 47 | Scenarios | 15 | 10,200 | 197, 64, 198 | 119, 69 | 0 | 271 | 5, 3, 4 | 173,976 | None. The checker crashed once |
| 9292340c, seed 83 | Power losses | 3 | 6,500 | 26, 25, 47 | 7, 0 | 49 | 53 | 0, 0, 2 | 104,010 | None |
| 9292340c, seed 83 | Scenarios | 15 | 10,201 | 177, 61, 188 | 98, 71 | 0 | 263 | 5, 3, 5 | 173,874 | None |

The power losses came with 24 one-way partitions. On 7cd3cac9, `private-lost-disks` was at step 675 when its machine was returned. With the same seed on 83c5b4c3, it passed on the development machine.
In the last four rows, the ignored timing checks had four messages: commits 2.2, 2.2 and 4.8 s after a restart, the last during a partition, and a paused bank that `/health` did not name for 4.0 s. A takeover overlapped that pause, and a `waiting` event named the bank after 3.5 s.
About 25 earlier scenarios, which developed the checker, are not counted. Finding 1 came from them.

`agent_faults.py` ran with 2 banks and two runs at a time:

| Commit | Faults | Submissions, confirmed | Runs approved, withheld | Digests | Violations |
|---|---|---|---|---|---|
| Before 08f7e4fc | 37 | 27, 26 | 8, 31 | 17 | None |
| 08f7e4fc, seed 47 | 37 | 36, 36 | 10, 43 | 20 | None |
| 9292340c, seed 83 | 32 | 24, 23 | 10, 27 | 20 | None |

## A halt that one bank missed

After those checks, one full test run of four had a bank that stayed in `connecting` although both servers had halted on its report of lost steps. No data was affected.
The orchestrator sent `Finish` to the helper first, the helper exited before it had admitted the bank, and the bank then closed
both connections before the orchestrator's `Finish` arrived. A coordinator now sends `Finish` to the banks first.
With a sleep after the message to the helper, and another before the helper's admission, real processes hung with the old order and halted with the new one.
The counts above precede that change of order.

## The check after that change

A further independent tester repeated the check on 54de686, with seed 29.

| | Runs | Steps | Kills, SIGTERM, pauses | Disks emptied, restored | Power losses | Seeds compared |
|---|---|---|---|---|---|---|
| Power losses | 3 | 6,500 | 9, 15, 35 | 7, 0 | 39 | 102,678 |
| Scenarios | 15 | 10,201 | 197, 62, 206 | 94, 83 | 0 | 175,222 |

The digest, durability and attempt checks passed in all 18 runs. Under agents, 46 faults gave 29 digests and no violation.
**Four runs failed as first judged.** No run was repeated, and the checker was not changed.

| Run | Message | Cause | State |
|---|---|---|---|
| `exports`, `private` | Other row counts than the schedule's | The machines lacked AVX-512, so `synth` generated other rows there, and so another holdout | The same records pass against a schedule from those rows |
| `rewinds` | The rewind is to step 64, and the backups have 65 | Only the active coordinators had record 65, and no node had reported it. The checker's `read_disk_step` counts unconfirmed records | Still fails in the checker |
| `upgrade-defer` | Step 259 was reported 0.41 s early | The helper confirmed it while the orchestrator was paused, and lost its disk before its log was sampled. Only the orchestrator's later time survived | Still fails in the checker. The cause is inferred from the timeline |
