# Streaming a private job

The sections before [the port](#the-port-to-030) describe commit 05ad4cc, which was never released, and their paths refer to it.

## Problem

Once the loss runs on shares, nothing that a bank sends depends on the weights. A bank's pause or distance should then cost nothing.

## Options

| Option | Result |
|---|---|
| A queue of material that outlives attempts, with durable marks of consumption | Not built. It needs a second mechanism for P4, and its own recovery |
| Many open attempts | Chosen. An attempt's ID already binds fresh nonces of both servers, and an abort already drops its successors |

The cost is that an abort discards seconds of uploads. Aborts are rare, and the buffer refills beside training.

## Design

- **Depth.** The orchestrator opens 4 attempts, and one more per commit, up to 3 s of steps. Opening all at once would
  put seconds of uploads in front of the first step. The memory bound is computed from the planned bytes, so workers send no credits.
- **Banks** upload one attempt at a time, each once the previous one is in the kernel. Their memory does not grow with the depth, and a slow uplink stays full.
- **Workers** queue assignments and run at most 3 steps, so queued attempts cost only their material.
- **Dealers.** Lateness no longer shows a slow bank, because every bank is early. The orchestrator instead gives each parameter task to the bank
  with the least backlog in seconds. [Below](#dealers) is how it learns their rates.
- **Checkpoints** hold only what validations change, so they are uploaded ahead too.
- **Early stopping.** Banks used to enforce it by sending no rows. They have now sent them, so the helper refuses the step.
- **Validations** can have millions of rows, so they keep a window of 8 chunks per route. A larger one waits for a paused bank.
- **Models with more than 3 shards per owner** are not streamed. One update's material would exceed the memory bound.

## Failures found

- A coordinator staged each open attempt's empty payload at once, and staged payloads expire after 8 records. It now stages after the parent's commit.
- A bank that was seconds behind on releases asked for step payloads that a checkpoint had pruned. They are empty, so the coordinators serve them anyway.
- The worker weights changed at each commit and took effect only after all open attempts. Changing them once per half of those was too slow; see [below](#each-change-by-itself).

## A slow link caused repeated aborts

With the four smallest banks at 100 Mbit/s (`mixed`), two of four 12-step runs failed: one had 6 aborts, and one never committed its export.
The smallest bank dealt the export's whole update, about 34 MB. Its Pings waited behind that in the kernel, so it reported working links as silent.
Each retry left out other workers, and added a new upload to the same uplink. The delay between retries doubles per link, and a bank has 16.

The first remedy gave the export to the largest bank. It stays, but it only removed one trigger. `benchmarks/emulated_job.py --profile private`
with `--change 12 BANK up_mbit=RATE` still showed the fault. The fix (3829f30) reads TCP's acknowledgements. While the bytes ahead of any overdue
Ping advance, the bank's uplink is congested, and none of its processes reports a silent link. A connection that overload has stopped gets as long again to resume.

| From 1 Gbit/s to | MTU | Aborts before, in 90 s | Aborts after, in runs of 36 to 45 steps |
|---|---|---|---|
| Smallest bank, 50 Mbit/s | 60,000 | | 0 |
| Smallest bank, 10 Mbit/s | 9,000 | | 0 |
| Largest bank, 10 Mbit/s | 9,000 | | 0 |
| Largest bank, 20 Mbit/s | 60,000 | 18, unfinished | 0, 1 |
| Smallest bank, 10 Mbit/s | 60,000 | 19, unfinished | 3, unfinished; with c53763b 0, 1 |
| Largest bank, 10 Mbit/s | 60,000 | | 8 in 130 s |

The remaining aborts start with the 6 s heartbeat timeout. The link's queue holds one or two of those packets, and a connection stays
stopped for that long. That is not fixed. A bound on a bank's unacknowledged bytes, derived from its measured rate, is the next thing to try.

## Dealers

Traces on `mixed` showed slow banks dealing in steps 2 to 5, which cost 1.3 s, and again later. A bank sent `Done` once its upload was in the
kernel, and the kernel took all of it at once, so a slow bank looked fast. Assuming that uplinks grow with the square root of the load did not help.

- `Done` now waits for TCP's acknowledgements (92e6df1).
- For 8 commits after a start or an abort, a bank with less than the mean row count counts as slower, by the square of that ratio.
- An overdue upload lowers a bank's rate before its `Done` (c53763b).

The four slow banks then dealt nothing in the first 11 steps of a trace. The longest gap on `mixed` fell from 0.9 to 1.3 s to 0.6 to 0.7 s.
These three were not timed apart.

## What limits the rate

On 14 banks at 1 Gbit/s and 20 ms, with 5 ms between the servers, traces showed the banks 3 to 4 s ahead. A step is the servers' chain of 12 rounds
for the rows and 20 for Adam. These guesses at 324470a, two runs of 70 steps each, gained nothing and were dropped:

| Change | Steps per minute |
|---|---|
| None, with 8 workers per server | 219, 245 |
| Spread each upload over 0.15 s | 205, 223 |
| That, and select by the signs without masking them | 206, 237 |
| Also 512 rows per route | 192, 229 |
| 4 workers | 204, 178 |
| 16 workers | 214, 217 |
| 2c5c32f | 161, 163 |

### Each change by itself

Steps per minute on `regional`, from the first commit, with 8 workers per server. Every digest was right. Runs alternated, and equal runs
differ by up to 10%. Single machines had up to 67% steal, and traffic crosses one tunnel per pair of machines.

The first set of machines ran 60 steps, and slowed down from run to run. The run's position is in parentheses.

| Change | Steps per minute | Retransmissions |
|---|---|---|
| None | 261 (2), 220 (6, traced) | 937, 948 |
| Faster worker weights, and a larger receive buffer | 244 (3), 232 (7) | 1,167, 1,266 |
| Paced uploads, and that buffer | 245 (4), 216 (8) | 318, 289 |
| All three | 283 (1), 237 (5, traced) | 584, 399 |
| All three, with 16 workers | 275 (9) | 451 |

The second set ran 70 steps at ffb3ffb, and 2c5c32f ran 40.

| Change | Steps per minute | Median gap, s | Kept |
|---|---|---|---|
| 2c5c32f, with one-hot inputs | 173 | 0.337 | |
| Worker k paired with worker k | 195 | 0.277 | |
| Pairs spread over all pairs of machines (fef282f), the base of the rows below | 221, 229, 230 (traced) | 0.242, 0.225, 0.210 | Yes |
| Select by the signs without masking them (400f331) | 240, 264 | 0.230, 0.194 | Yes |
| Paced uploads | 230, 243 | 0.240, 0.212 | No |
| `adopt` | 294, 329, 339 | 0.188, 0.169, 0.159 | |
| One bank 200 ms away | 209, 209, 203 | 0.264, 0.266, 0.265 | |
| `mixed` | 218, 238 (traced) | 0.245, 0.234 | |

The last two rows ran later, with a median steal of 8 to 10% in place of 1 to 5%. On `mixed`, 6bd944d made 112 and 119 on other machines.
So `regional` is at 1.38 and 1.52 times 2c5c32f, which is no margin over the required 1.5.

- **Selecting by the signs** cuts the bytes between the servers from 7,933 to 6,557 per row, and a bank sends 9,888 in place of 9,200. It was dropped once, above, on two noisy runs. Two pairs are little evidence too.
- **Worker weights** (cde2817) now change at every commit, between half of the sampled weight and one more than it. In one trace, a slow machine
  had lengthened the steps from about 160 to 260 ms until step 35. Afterwards the first change showed at about step 18. The rate shows no gain beyond the noise.
- **Paced uploads** spread a bank's backlog over two steps, at a rate that the orchestrator announces. They gain 5% at most. They also hide
  a bank's rate, so slow banks dealt more often, and `mixed` made 192 against 211. The code is `experiments/paced-streaming.patch`.
- **Wrong guess: the retransmissions.** Nearly all are the banks', seconds ahead of the step. The last ten steps of a run have no uploads, and in three traces on these machines they were only 4 to 9% faster than the median. Earlier machines had shown 19 to 39%.
- **Wrong guess: the receive buffer.** In 1 to 9 steps of a run, a message between siblings takes 200 to 400 ms. The servers counted few
  retransmissions and some zero windows, but the delays stayed with a window of 1 MiB. Two connections from one machine to one worker stop
  and resume together, which suggests the tunnel. Links between the servers rarely show it. In the worst trace, the median step took 206 ms and the mean 261 ms.

### Roofline

| Bound on a step | ms |
|---|---|
| About 14 rounds to the new weights and 12 for the rows, at 2.5 ms each, and two hops between siblings | 67 |
| Those, and a worker's computation for 512 rows, at 8 to 11 ms; Adam's comes on top | 77 |
| The largest bank's 12.8 MB at 1 Gbit/s | 102 |
| On `mixed`, a small bank's 1.5 MB at 100 Mbit/s | 120 |
| Traced at ffb3ffb: 113 to the last weights, and 90 for the rows and their sum | 203 |

A round takes about 7 ms, because its two workers compute in turn and serve other tasks too. The next steps, in order: explain the delays between siblings,
for example by keeping those links busy; confirm the gain of 16 workers; and join a worker's seven small rounds of the loss across its row tasks.

## Pauses

One run on `regional` under `wait`, at ffb3ffb, had nine pauses of 2 s, 5.5 s apart, and no replica. It had no abort and made 254 steps per minute.
It was ended at step 400 of 450, so its digest was not checked. Each figure is the longest gap that began within 5.5 s of the pause's start.

| Paused bank | Longest gap, s |
|---|---|
| Largest | 0.39, 0.49, 0.50 |
| Seventh | 0.55, under 0.33, under 0.33 |
| Smallest | 0.48, 0.70, 0.53 |
| None, in the next 27 s | 0.56 |

No gap comes near 2 s, but three exceed the target of 0.5 s, as gaps without a pause do. Most have the size of a step with a delay between
siblings. The 0.70 s was in a series of 19 slow steps, which began after the bank had resumed and was not traced.

## The port to 0.3.0

[docs/streaming.md](../docs/streaming.md) describes the result. The release rules, the range checks and the limits on deferred plans had all
changed since 05ad4cc, and each assumed that a bank sends rows only after the parent's commit.

| Problem | Options | Choice |
|---|---|---|
| A bank enforces early stopping and consent by sending no rows | 05ad4cc streamed past validations, and had the helper refuse the step afterwards. That needs three special cases, and leaves the bank without a check of its own | Only steps and checkpoints go ahead, and never past a validation or an export that the bank has not applied. The cost is an empty buffer after each validation, which waits for every bank anyway |
| A tiny bank is not told of every open attempt, so it cannot see a validation among them | Announce every attempt to every bank, or derive the kinds from the job | Derived: an unscheduled record shifts the attempt's index, so the bank then waits |
| A bank's range error came seconds early, and forbade the retry of earlier steps | Allow retries below the failed index, which gives a server further guesses. Or report later | The bank reports once it has applied the parent. The error depends on no server's message, so an abort hides nothing. A validation's error is still reported at once, because with `export_interval` it can depend on a logit |
| The servers' checks could likewise fail two steps ahead | Accept the short window, as other jobs do | The coordinators send their shares after the parent's commit. That puts the nearer opener's round trip between two commits: if all banks are 200 ms away, it allows under 300 steps per minute. This was not measured |
| Under `defer`, the limit of two deferred plans holds per step and parent. With 3 running steps, a step could have sums under several parents | Do not stream under `defer`, or run one step at a time | One step at a time. Queued material has no sum |
| A second export | 05ad4cc's attack offered the record of another accepted attempt. Record tags cover the parent's hash, which already prevents it. But a legitimate second export of one step follows an added validation, and was computed again, so an error in Adam's state could cancel the last update | The second export masks the first one's stored shares again. A server can still add an error that it knows. An export that a rewind lost is computed again |
| Later uploads hid a stalled step from the watchdog | | A silo counts its oldest attempt, a worker its running ones, and the orchestrator the first |
| `Done` ignored the bytes in the link scheduler, up to 256 KiB per connection | | They count now. This was found by reading, and not timed |
| A middle attempt's `Close` let two others share the term memory | | An attempt waits for every earlier one, not only for its predecessor |

`Pipeline` and `StepClock` were not ported with it, because streaming needs neither. The buffer now grows by at most one record per commit,
also when the step time falls, because a worker keeps messages for only 16 attempts that it has not been assigned. Checkpoints no longer count
toward the 3 s. The worker's memory estimate includes the buffer; that term is derived and not fitted.

### Measurements

`benchmarks/emulated_job.py` with `regional` links, 14 banks, batch 4,096, 4 workers per server, and the `private` profile without bins, which
d26514a lacks. The runs alternated on one 32-core machine that was very busy, with a load average of 48 to 104. They had 50 steps, and those of
d26514a 10. Every digest was right, and no run had an abort.

| Tree | Steps per minute | Ratio to d26514a |
|---|---|---|
| d26514a | 12.7, 16.9, 9.1 | |
| The integer loss, with `is_streamed` forced to false | 181, 136, 113 | 14.2, 8.0, 12.4 |
| 05ad4cc | 200, 218, 165 | 15.8, 12.9, 18.1 |
| The port | 348, 235, 238 | 27.4, 13.9, 26.1 |

Streaming by itself gave 1.9, 1.7 and 2.1 times. The load differed between the runs of a round, so the lead over 05ad4cc is not established.
d26514a makes 20 on separate machines, so the load probably raises the ratios.

`benchmarks/stragglers.py local --profile private`, with 6 banks under `wait` and no replica, paused a bank for 2 s twice per row, at a load
average of 69. The run had no abort and the right digest. Its rate fell from row to row, and the cause was not separated from the load.

| Paused bank | Longest gap, s | Steps per minute |
|---|---|---|
| None | 0.39 | 264 |
| Largest | 0.49 | 207 |
| Random | 0.61 | 147 |

In the simulation, 240 random schedules of streamed jobs passed. A first version of the pause test failed, with a gap of 0.3 s and an abort. The
guess was pruning. In fact the simulated steps took 45 ms and a bank's upload about 30 ms, so the bank was only 1.4 s ahead after 45 steps. The buffer
fills only as fast as the uplink exceeds the training's need.

### The cost of a pause, and of `defer`

The falling rate above came from the load. One run of 6 banks and 2 workers per server alternated 6 s windows with and without a 2 s pause, on the same busy machine.
The rate was between 70 and 330, and followed the time that the processes waited for a core. No window had an abort.

| 20 windows each | Steps per minute | CPU time per step, s | Wait for a core per step, s | Longest gap, s |
|---|---|---|---|---|
| No pause | 169 | 0.96 | 2.09 | 1.28 |
| A pause | 161 | 0.95 | 2.23 | 1.24 |

The simulation has no CPU time. With Adam and 2.5 ms per message, 6 s windows had these steps per minute:

| Policy | No pause | Largest bank paused | Smallest bank paused |
|---|---|---|---|
| `wait` | 800, 810 | 810 | 810 |
| `defer` | 520, 530 | 510 | 530 |

So running one step at a time costs 35% where latency sets the rate. Two simultaneous local runs made 153 under `wait` and 138 under `defer`. Three pairs on
the emulator, at a load average above 120, had ratios from 0.85 to 1.40, which shows nothing.

The cluster test first counted dropped attempts: more than 12 in three kills, and later more than 9, because the count depends on the step time. A job
that is not streamed can drop four per kill. The test now holds a commit until a bank has uploaded four further attempts, and fails without streaming.
