# Independent review of messages, interleavings and fault tests

## Problem

The authors' tests check what the authors thought of. A model that wrote none of the code read each
message type, event, metric and stored format against two rules: every word that a server receives
has a fresh pad, and no party learns more than [the threat model](../docs/threat-model.md) says. It
also traced aborts, retries and reconnections, and checked the changes made to fault tests.

The review is of commit 7c64130. The silo snapshots and the messages that end a run came later and
got one shorter reading. It found no wrong result, partial batch, reused mask or leak to a server.

## Findings in the product

### A silo received bits above the narrow ring

Packing leaves the words after the last block of 512 at 64 bits. That is harmless toward a server,
whose pads have 64 bits. But a row's owner knows every mask, and in the fused pass it received up to
511 such words per chunk. Their upper 21 bits are sums of folded server weights with coefficients
that depend only on its masks and its rows' ReLU signs. The sums include inactive units, which `u` does
not reveal. The privacy tests examine only what servers receive.

To show it, the benchmark's server layers ran twice on 144 rows with the same seeds, and only the
weights of a unit that is inactive for every row were changed. `u` was equal, yet 143 words of the
owner's message differed. With those bits cleared (`Ring.pack_exactly`), none does. No recovery of
weights from the bits was attempted. The owner discarded them anyway, so no digest changes.

The first regression test passed without the fix. Its operands were smaller than one block, so
nothing was ever narrowed.

### TLS keys had no usage limit

RFC 8446 allows about 389 GB per AES-GCM key, and OpenSSL does not count
([issue 23566](https://github.com/openssl/openssl/issues/23566)).

| Option | Result |
|---|---|
| `SSL_key_update` | Neither in the binding nor exported by its shared library |
| ChaCha20-Poly1305, which has no such limit | Not measured. It gives up the AES code for which the binding was chosen |
| A second handshake inside the connection | Not built: a new state machine that would run once in hours |
| **End the connection at 2^38 bytes (275 GB)** | Chosen. It uses the recovery that the fault tests exercise, for one retry per connection |

With a limit of 200 kB, real nodes finished 60 steps through 12 aborts with the reference's digest.
The price is that one attempt must fit in 275 GB per connection.

### Smaller findings

| Finding | Fix |
|---|---|
| SQLite reports a refused `journal_mode = WAL` only by its result. With a rollback journal, `synchronous = FULL` does not sync the journal's removal | Such a state directory is refused |
| A payload's fsync relied on `truncate` flushing Python's buffer | An explicit flush |
| A silo paired a release with the last half without comparing attempt IDs. No interleaving was found that mismatches them, but every silo would apply the same wrong sum | The silo compares them |
| The threat model omitted that a server and a dealing silo learn the sums that the range checks compare, and what an aborted and a retried attempt reveal together | Added |

## The Adam run that differed by 3e-4

A race on shares gives uniform garbage, not 3e-4. So the candidates are in a silo's plaintext: stale
weights or a lost term in shared memory. None was found. A lane zeroes its terms only at `Start`,
which follows the earlier attempt's `Close` on the same socket. That cancellation reaches every
chunk before it can run again. Weights change only after the parent is applied, and the layers keep
no buffer between chunks.

As a search, a fixed copy of the source ran Adam jobs of 60 steps (4 banks, 2 workers per server,
validations and checkpoints, variously with clipping and replicas) on 2 loaded cores. About 1% of all
sends and deliveries were delayed by up to 0.4 s, and 0.15% reset their connection. Three runs gave
the reference's digest, through 181, 181 and 137 aborts. The fourth hit the harness's 120 s timeout at
step 42, still advancing, and has no digest. The edited source remains the likely cause, unproven.

## Changes to fault tests

| Change | Verdict |
|---|---|
| Simulation: no failed transaction in a helper's backup or copy | Justified, since that is a fork. But it also removed the orchestrator's, which is restored now. The cited test on real files had two unrelated runs, so one with a common prefix was added |
| Simulation: no silo disk is damaged while a rewind awaits approval | Too broad. Now only the last silo that must approve is spared |
| Simulation: files are counted a second later | As strict for leaked files, and the limit is unchanged |
| Simulation: the model keeps both connections of a silo | Correct: the real registry does too |
| Simulation: a decided record in a restored backup may complete | Correct: it is limited to hashes in the backups |
| Stragglers: a contribution's seed has its own pause point | As strict. The new point was unused, and is now tested |
| Stragglers: the plan override ends after a refusal | As strict |
| PyTorch module: a tolerance instead of the digest | Correct for float64 sums. 1e-6 is loose beside the measured 2.3e-14 |
| Damaged cache: 100,000 rows. Skipped silo: planted in the plan alone | Stricter, and as strict |
| Stragglers, commit d881c6a: a validation test lost its replicas and its check for aborts, and the minimum timeout was raised | **Weaker**, and not in the journal. Simulated tests now cover both. The real-process tests still run with the raised timeout |
| Kill points, unchanged | **Weaker** since commit 3a76737: a point was the first message of a type, which had become the seed. Each seed, half and part is now a point |

Seed 1141 of the unchanged simulation failed, although it passes at commit d257116. The helper
confirmed record 0 and was killed before anyone reported it. The injector then destroyed both copies,
and later restored a backup that had the record. That is a fork, and both servers halted as designed.
The injector now drops a backup whose confirmed records contradict a reported one. With that and the
two tightened rules, seeds 0 to 3,999 pass and the planted bugs are still detected. The reviewing model made
these three changes, so this review does not check them independently.

## Fuzzing

`tests/unit/net/fuzz_decoders.py`, with atheris 3.0 on one core: 571,764 inputs in 121 s from 44 seed
frames, with no crash, no exception other than `ProtocolError` and no dependence on read sizes.
Coverage guides only the Python frame decoder, because msgspec's native code is not instrumented.

## Found sound

- **Pads.** Each opening of truncation, extension, comparison, lookup and `mask_for_owner` has a fresh
  draw of the sender, and each dealt word one of the other server, also in unpacked tails.
- **Weights.** Their mask is per attempt. Update tasks open disjoint columns, and only the first opens
  the output bias.
- **Early work.** A successor of an aborted attempt uses new seeds and is dropped with it. The seeds of
  a sum that went out early leave only with a confirmed record.
- **Whole batches.** A worker reports a half only with every assigned term. The loss of any link fails
  each attempt that used it, and no wait was found that outlives its cause.
- **The 43-bit ring.** Weight guards are counts. The gradient guard's sum cannot wrap: at batch 4,096
  it is at most 2^33.9, and the largest batch size is not fused.
- **Logs.** Events and metrics hold names, counts and times. Range errors name only layers and limits.
- **Libraries.** The use of `SSL_set_bio` follows its ownership rules. `cryptography` checks the size
  of `update_into`'s buffer and GCM's byte limit (read in its source), and each key has one stream.
  Arrow's streaming CSV reader is single-threaded, and columns are found by name. `asyncio.gather`
  leaves siblings running after an error, and `run_all` cancels them. SQLite's files are opened for
  fsync only before the connection, so no POSIX lock is lost. For SQLite, only secondary copies of the
  pragma documentation were available, and uvloop's documentation was not read.

## Second review: faster recovery and the early optimizer state

Another model that wrote none of the code read the changes to `src/` from 7c64130 to fa5c5f0. It read
the nodes, commit, storage and training changes in full. The commands, the report and the speed
prediction were read only in part. Within one version of the code, it found no wrong result, lost
step, partial batch, reused mask or leak.

### A changed default gave a wrong model after an upgrade

Commit e2652b8 raised Adam's default `gradient_scale`. The job hash covered the absent key and not
the value in effect, so the new code accepted an old state directory and read its gradients at the
wrong scale. A run with `pos_weight` 50 was stopped at step 10 on the old code and resumed to step 20
on the new. It exited with status 0, and its weights were 7.1% from those of either uninterrupted run.
Those two differ by 0.09%. No test could find this, because each runs one version.

Since 9bcec69 the hash covers both scales in effect, and the same resumption is refused. Constants in
the code, such as fraction bits, are still outside the hash. A change to one needs a new hash prefix.

### Smaller findings

All are fixed.

| Finding | Fix |
|---|---|
| One flipped bit in `finished.v1` turned a pause by `--steps` into the final end | A checksum |
| The promise checker then rejected every `finished.v1` | It verifies the checksum |
| Messages and the choice of a task's primary server changed under one protocol version | Version 2 |
| An exception in a finalizer would be printed with its message. None was observed | `sys.unraisablehook` is replaced |
| A snapshot's fsync relied on `truncate` flushing Python's buffer | An explicit flush |
| An update's two `TaskInput` messages shared one kill point | One point each |
| No test killed a process during a copy over several connections, and the simulation has one ordered channel | `tests/cluster/storage/test_copy_faults.py`. It fails if one payload is not stored |

### Found sound

- **The copy.** Only payloads and their requests leave the main connection, and each payload is
  verified by its digest. `ChainSynchronized` follows the last fsync, and neither server opens an
  attempt or welcomes a silo before it has the peer's. A stale additional connection can only end a
  session.
- **The early state.** A worker gets shares from its own coordinator only, and starts with all rows.
  Row weights keep their per-attempt mask. The new state is stored after the parent's commit, and its
  seeds leave only with a confirmed record. With Adam, clipping and two workers per server, 57 kills
  at `TaskInput` and `Weights` messages in four runs gave the reference's digest.
- **Shorter waits.** A standby's head is checked before its delay. An earlier replacement of a silent
  connection is fenced as before. Lateness changes who serves a batch, and never its size.
- **New fields.** `applied_index`, `has_tables`, `first_row`, `task_indexes`, `CopyHello` and
  `Finished` hold positions and readiness, and no protected value.
- **Snapshots.** A checkpoint directly follows its step, so a replay that skips steps loads it and
  never compares it with an old state.
- **Libraries.** `cancel` does suppress asyncio's report of a failed task
  ([CPython pull request 2050](https://github.com/python/cpython/pull/2050)). uvloop 0.24's source
  treats a poll error as fatal for the handle, so reading until `EAGAIN` is needed. TLS sessions stay
  in one thread, as `openssl-threads(7)` advises. Arrow keeps a NUL byte in a cell and refuses such a
  number (both measured). No SQLite statement changed after the first review's fix, and again only
  secondary copies of its pragma documentation were available.

### Changes to fault tests after 60cfb46

None is weaker. The one raised limit is the size of `finished.v1`, by the 32 bytes of its checksum.

| Change | Verdict |
|---|---|
| Simulation: a window of 3 payloads replaces batches of 3 | As strict |
| Pause simulation: worker outages | Additions. Without an outage, the model is unchanged |
| The runner skips an event with a corrupt key | As strict: only the injected damage makes such a line |
| Kill points, the final exchange, stragglers and the checker | Stricter |
| Malformed frames use the current protocol version | As strict: each case still requires its own error |

### Fuzzing

`tests/net/fuzz_decoders.py` at 2e446b5, with atheris 3.0 on one core: 937,894 inputs in 181 s from
48 seed frames, with no failure. No frame or message changed after that commit.

## Third review: headroom, concurrent checkpoints and stalled connections

A model that wrote none of the code read every change from 9acdb40 to e427469, in `src/`, the tests,
the checker and the docs. It did not check the Adam results or any measured time, and it ran no test
that needs PyTorch. It found no wrong result, lost step, partial batch, reused mask or leak to a server.

### Findings

| Finding | Fix |
|---|---|
| Commit efe9fad tracked a `.venv` link, because `.venv/` ignores only directories. Checking it out replaced an existing environment | Removed, and links are ignored (9eacd75) |
| The job hash omitted the headroom. With an explicit `gradient_scale`, another default kept the hash and moved the silo sum from 26 to 27 fraction bits | The hash covers it (c98ad2b) |
| The overflow search claimed to fuse at batch 65,536, where the plan truncates. The largest fused batch, 16,384, was not searched | It is searched, and a test bounds the guard's sum (c98ad2b) |
| The threat model omitted that a server and the dealer of the new norm check learn a slice of an aborted attempt's gradient | Added (c98ad2b) |
| The documented limit on the gradient's norm was 8 times too high at `weight_limit` 4,096 | It is now stated as an upper bound (c98ad2b) |
| One lock covers all of a coordinator's reads for silos, so the newest release waits for another silo's replay. Shown with a blocked read, and not timed | One lock per record |
| An aborted checkpoint discards a final range failure of the step beside it, so that step is retried. Nothing out of range commits. From reading, not reproduced | A final failure also ends the checkpoint |
| The threat model does not say that the orchestrator learns whether a bank's other connections are stalled | Added |

### Found sound

- **Digests.** 50 small jobs without headroom have the same reference digest at 9acdb40 and 8aa0ccf.
  They cover three optimizers, five models and clipping. All 10 with headroom differ. A run directory
  of 9acdb40 is refused.
- **Silo layers.** Rounded weights raise a backward product above 2^62 by at most a factor of
  1 + 2^-21, which the word and its rounding hold. Rounding and checks stay per row or per weight, so
  the division into silos cannot matter. The `torch` layer still checks a chunk's sum.
- **The narrow ring.** In 2,916 plans, the guard's sum stays 2 bits below the ring's limit: at most
  2^40 against 2^42. The margin was 8 bits without headroom.
- **The norm check.** Cauchy-Schwarz bounds each layer's gradient norm by sqrt(2) * 2^61, within the
  check's prior bound. Without clipping, the optimizer shifts left only in plans that have this check.
- **The narrower sum limit.** The accuracy runs with class weights have only 0.02% fraud, so three
  reference runs with Adam used more. None was refused. The last two were stopped for time.

  | Server layers | Fraud | `pos_weight` | Batch | Steps | Largest part of the limit used |
  |---|---|---|---|---|---|
  | 32-16-1 | 0.2% | 500 | 4,096 | 30,000 | 0.5% |
  | 512-128-1 | 0.2% | 500 | 4,096 | 6,000 | 0.6% |
  | 512-128-1 | 1% | 100 | 1,024 | 21,500 | 1.0% |

- **Checkpoints.** The next step commits only on the checkpoint's hash, and is dropped with it. Each
  server computes a payload's digest when it stores it, so a matching digest verifies the stored
  bytes. Pruning still needs two silos. A silo that skips steps always gets the payload.
- **Faults.** Six runs of real processes with weighted Adam gave the reference's result and a clean
  audit. Four had a checkpoint every 1 or 2 steps and 14 random faults each: kills, pauses and emptied
  silos. Two killed every node five times and emptied one silo or server each time.
- **New fields.** `parent_attempts` and `is_stalled` hold no protected value, and the protocol version
  is 3. No stored format changed.

### Changes to tests

None is weaker. The commit simulation does not model a step beside a checkpoint, so only tests with
real processes cover it.

| Change | Verdict |
|---|---|
| Privacy checks: the verdict's size includes the new guard | As strict: equal for the earlier jobs |
| Overflow search: a bound for the optimizer, and the planted ReLU is a subclass | Stricter, and as strict |
| Silo layers: a tolerance of 2e-4 with headroom | An addition. The earlier cases keep 5e-5 |
| Simulation and silo head: `has_current_weights` is gone | As strict: the model tracks the step, and the test applies the next record |
| Pause simulation: partitions and a silent server | Additions. Without them, the model is unchanged |
| Stragglers: no heartbeat timeout. Hooks: a held checkpoint | Only the new tests enable them |
| Early send: the attempt is a setup | As strict: a checkpoint is no longer sent early |
| Checker: the default checkpoint interval | As strict. Its own formula gives the product's value for the three synthetic profiles |

After the last change to the messages, the frame and message decoders were fuzzed for 60 s: 400,986 inputs, and no failure.

## Fourth review: overlapping connection attempts and divided material

A model that wrote none of the code read the changes from 96a53ec to 3013cb7 in `src/`, the tests, the
docs and the journal. It did not check any measured time or the two patches in `experiments/`, and it
used only loopback. It found no defect in the product.

### Findings

| Finding | Fix |
|---|---|
| No fault test killed a silo between two messages of phase 0, because the small jobs' material fits in one | A new test kills it before and after such a message. The run gives the reference's result |
| No test had attempts that fail together. Removing the cleanup's check for an exception passed all six socket tests | A new test, which that mutation fails |
| `docs/architecture.md` says "about 0.5 MB", but a message never divides an array. With a hidden layer of 1,024 and a chunk of 141 rows, messages reach 1.6 MB | The page gives 0.5 MB as the lower bound |
| [The count](first-step.md) of 7 SYNs per second omits TCP's retransmissions. By calculation it is about 9, and per connection: a silo has up to 34 | Corrected |

### Found sound

- **Socket ownership.** In the source of uvloop 0.24, cancelling `sock_connect` removes its writer
  before the socket closes. With an interval of 0, 5,000 calls in groups of 1,000 were cancelled at
  random loop iterations, on uvloop and again on asyncio. None of the 13,608 sockets stayed open, and
  the loop reported no error.
- **Surplus connections.** They end before the TLS handshake, so they reach neither `ExclusiveLink`
  nor a replica limit. The listener of that experiment reported no refusal. A silo's process holds at
  most about 340 pending sockets, which is below the usual limit of 1,024.
- **Order and aborts.** A task's messages go to one connection without a suspension between them. An
  attempt is announced to one replica per bank, and a lost connection fails it, so two dealings cannot
  mix. No other branch runs while one waits for material. Closing an attempt frees its queues.
- **Privacy.** The words are the same as before. The boundaries between messages depend only on
  shapes, which follow from the job and the plan.
- **Refactorings.** The job's loading and hash moved without a changed line, and `GUARD_MARGIN` is the
  same 0.98. The removed probe never sent a ping. `is_loopback_host` changes only the snapshot interval,
  for hosts such as `127.north.example`.
- **Tests.** None is weaker. The privacy runs do divide their material, and five tests with planted
  leaks still detect them. Four other mutations of `net/` and one of `mpc/server.py` each failed a
  test. The socket tests passed 12 of 12 runs on 2 cores beside 6 busy processes.

At 80cf1d2, the frame and message decoders were fuzzed twice for 60 s: 654,570 inputs, and no failure.

# Second review: sharded sums, the pipelined commit and the release rules

A model that wrote none of these changes read the workers, the silo's attempt, both coordinators and
`mpc/` against promises P1 to P7 and the previous release's threat model, up to the direct reveal. It
then ran the reported faults and the upgrade as a user. It found no wrong digest and no leak to a server.

## Faults that were fixed

| Fault | Evidence | Fix |
|---|---|---|
| With `max_grad_norm` under `wait`, the run could hang while every node showed `training`. One silo must square the sum before the commit, but a worker dropped sums beyond 64 MiB of backlog | Real processes, 15 million embedding parameters, that silo paused for 3 s: no commit in the next 55 s. Without the pause the job ended, so no test had noticed | A connection that carried a seed for an attempt always gets that attempt's sum. The same pauses then cost only their duration |
| The same hang, if 8 older sums from a slow connection evicted the current one at the silo | Simulation, with the limit lowered to 1 | Sums of open attempts are never evicted |
| After a rewind past a release, a bank without `--allow-gradient-sharing` trained on to the end, while the others held the released model | Real processes | The silo takes the released step from its result file |
| With `model.silo = []` and `max_grad_norm`, banks got each step's clip factor, and so the gradient's norm. They need no consent there and have no use for it. The previous release did so too | The stored `released` payloads | It is released only with silo weights |
| A model whose `torch` layer has a scalar parameter was written with shape `(1,)` and then refused by `predict` and by a warm start | The reference, then `predict` | Readers expect that shape. Writing `()` would have changed the digest |
| A spare replica needed an operator after the orchestrator lost its disk | 9 of 1,200 schedules | [Both servers remember it](run-end.md#remembering-a-spare-across-the-loss-of-the-orchestrators-disk). 4 remain |

Both hangs have one cause. The sum that workers push was designed as a cache, with the log as its
fallback, and the clip factor then made it an input of the commit.

## What parties learn that the threat model did not list

These follow from the design, and the threat model now states them. They come from reading, not from a
measured attack.

- Under `wait`, silos unmask a step before it commits. After a range error or an early end, they hold the sums
  of up to two steps that never commit. The page said that no silo alone learns an aborted attempt's sum.
- Workers publish the next step's masked weights before its parent commits. So a server with any silo, not
  only a dealing one, has the weights after an aborted attempt.
- A bank may not contribute rows after a release, because the model and its later logits give the next
  updates. Its *earlier* logits give the last updates in the same way, and no rule can withhold those. So even
  the final release of a job without silo weights exposes its last steps. This holds for the previous release too.

## Checked without a finding

- **Pads.** In `mpc/`, a server sends only through `open_bits`, `_open_words` and `reveal`, and a dealer only through
  `deal_bits`, `_deal_words` and `_deal_later`. Each draws a fresh pad. The lookup, the shared truncations and
  `multiply_extended` use only these. A dealer receives only `reveal`, cut to the ring, so it sees no opened bit.
  `reveal_product` gives it exactly twice the earlier value. In a direct reveal, the two shares have opposite pads from a
  stream that is specific to the attempt and the task, and that no silo has.
- **Weight masks.** They derive from a server's key for the silos and from the attempt ID, which has both servers' nonces.
  Each row and shard has its own words of the stream.
- **The cache.** A commit needs every result that the successor reads, so `Close` cancels nothing that is still needed. A lost
  sibling link clears the cache at both ends, and the retry loads the log.
- **Upgrades.** Seven runs were stopped by the previous release and resumed, three of them with another worker count: clipping, Adam
  under `defer`, plaintext mode, three server layers, no silo layers and no server layers. Three more, with two replicas, were
  killed in mid-run. All ten gave the previous release's reference digest.
- **Inputs.** All 22 sample exports gave their expected result, and 17 further directory layouts were read whole or refused.

## A changed test

The simulation's limit on a server's unreferenced payload files had been raised from 10 to 21, and it had stopped counting spare
files. That was weaker than the manual, which says that a server removes both when it stops. In 1,200 schedules, up to 10 such files
remained. The product is right to keep them: that server had restarted after the other's exit, and may delete nothing
before it has compared chains. The manual now says so. The test allows 20 files in that case and none otherwise, spares included.

`test_pauses.py` had been failing since a planner method was renamed. Only its call changed.

## Replaced tests

A model that wrote none of these replacements compared each with the test of commit 2c5c32f.

| Replacement | Verdict |
|---|---|
| The early-send tests became tests of the release reader and of payload requests | **Weaker** in one point. A silo had to halt on another attempt's half. It now relies on the record's digest, and no test gave it a wrong payload. A planted bug in the workers now does. The other cases are kept |
| The relay test is gone with the relay | As strict: runs with several shards compare the digest, and kill at each `Weights` message |
| P5 counts the rows that workers start, not those that coordinators assign | Stricter: it is observed later, and the comparison is the same |
| Mask reuse is checked by word range, not by call site | Stricter for a second use at one site. Two named functions may repeat a mask, and neither opens a value |
| Both servers may have `reveal_seed` | **Weaker**: whatever was sent under that name was exempt. With the helper's mask seed in its place, the check failed only because a mask had a second stream. Now only `reveal` may draw from it, and that bug is planted |
| `skip_silo` and `acknowledge_before_write` bypass the product's checks | As strict: the nodes would refuse both bugs, and these tests are of the history check. Their expected violations are unchanged |
| Under `wait`, the refused plan is that of step 12, not 11 | As strict: two successors are planned before the override. The exact step is required, and it must not commit. The helper's refusal is an addition |
| During a pause, step 8 must not commit, not step 7 | Right for a silo or a worker, because step 7 can be complete. **Weaker** for a coordinator, without which nothing commits. That case now forbids step 6 |
| While a node is down, at most step 6 commits | Unchanged. Step 7 may have run ahead, but the disconnection aborts it before the test lets step 6 commit |
| In `no_server_layers`, one worker gets only seeds | As strict: the set of receivers is exact, and that worker must still receive messages |
| The range test sets `gradient_scale` | As strict: that skips the silo's trial, and the same error is required of the run |
| Kill points no longer name the part of a sum or an opening | Coarser: a process dies at the first part only. A sum now has one part per owner, and the simulation interrupts at any message |

Two faults in the product appeared in the same pass.

- **A lost fix.** The commit in which the last silo adds its own term also removed the rule that an open attempt's sum is never
  evicted, so the second hang above was back. `vulture` showed the unused attribute, and the simulation's test failed. The rule now
  has a unit test too.
- **Extra payloads.** A server that stopped during a second synchronization removed no file, although it had compared the chains
  before. After one synchronization an unreferenced file is pruned, uncommitted or a copy of the other server's, so `close` removes it.
