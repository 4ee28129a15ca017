# Speed between organizations

## What the links really do

A burst on an idle connection, median of 9, from send to acknowledgement:

| Link | Round trip | 1.2 MB | 4.8 MB | 4 connections of 1.2 MB |
|---|---|---|---|---|
| Between servers, BBR | 5.9 ms | 19 ms | 73 ms | 38 ms |
| Bank upload, BBR | 20.5 | 35 | 80 | 63 |
| Bank download, BBR | 20.8 | 30 | 59 | 59 |
| Bank download, CUBIC | 20.6 | 44 | 117 | 140 |

The first guess was that TCP's slow start after idle was the limit. It was not: the baseline gave 166
steps per minute with BBR, 160 with CUBIC, and 154 with CUBIC and that setting off. Every hop costs
about 10 ms per MB, also inside a server. So a message trace, not a profile, showed what to do: count
the bytes on each hop of the critical chain.

## Changes in order

One run each on one set of machines, 4 per server:

| Change | 8 workers | 4 workers |
|---|---|---|
| `baseline` | 166 | |
| [Fused layers](fused-layers.md) and the [deferred update](deferred-update.md) | 211 | 235, 215 |
| Material sent right after the activations; the largest bank's sums go to the coordinator's machine; chunks of 140 rows | | 259 |
| Chunks of 90 rows | 274, 275 | 259 |
| Sums in halves, with the seeded half a step ahead; update tasks open the weights; the state goes last | 317 | |
| The same with chunks of 140, then 320 rows | 320, 300 | 267 |
| The same with 140 rows, and material sent after the sums | 313 | |
| The same with 12 workers | 296 | |
| 2 machines per server, then 1 machine with 6 workers | 277, 176 | |

Material sent after the sums shared the uplink with them and delayed the commit. Fewer workers were
expected to help by unloading the coordinator, and did so only until the last of these changes.

## Each change by itself

The final code on a third set of machines, with one change removed, 80 steps, one run each. The
unchanged code gave 252, 254, 263 and 268, and 286 to 288 in later runs that even included pauses.
So only differences of more than about 15% mean anything.

| Removed | Steps per minute | Reading |
|---|---|---|
| Fusing, and with it the narrow ring | 192 | A gain of about 35% |
| Announcing an attempt ahead: prefetch and the early update | 195 | About 33% |
| The narrow ring alone | 220 | About 18% |
| Sending the masked sum before the commit | 243 | Within the noise |
| Starting the update before the parent commits | 262 | Within the noise |
| Chunks of 144 rows (320 in their place) | 278 | Within the noise |
| Sending the seeded halves early | 307 | No gain, and perhaps a loss. This needs alternating runs |

## The 320 did not repeat

The final code gave 252 to 263 on the third set. On the second set, whose hosts took up to 30% of a
coordinator's processor time, it gave 156, 219 and 197 with 4 machines, 208, 230 and 244 with 2, and
199, 198 and 217 with 1. Alternating there with a commit from before silo snapshots gave 207 and 224
against 173 and 237, so those are not the cause. The changes of [single host](single-host.md) came
after the 320 and were never compared on real links. They remain a suspect, beside the machines.

## A fourth set: the slowest machine decides

All its machines lost under 2% of their processor time in an 8 s spin test, and the job still gave 172
(166 before the [changes to the update](update-latency.md)). A message trace showed one worker machine
whose large sends took 25 to 30 ms longer than the others'; under the real load it had two to six times
the steal of most others. With it replaced the rate was 247, and with one bank moved from such a machine
281 to 297. So a spin test does not find these machines, and they may explain the lost 320.

| In turn, 100 steps | Steps per minute |
|---|---|
| def3ec0 | 279, 307, 281 |
| 60cfb46, before the changes to the update | 265, 311, 284 |
| `baseline` | 188, 178, 167, and 175 in a run before these |

Those changes gain nothing for SGD here. A sixth Adam run, at 131, is not in the manual: the links were
switched to `distant` before it had ended.

On `distant`, a bank's prefetch shares its uplink with its activations. Holding it back until the
kernel's send queue is acknowledged gave 48.2 in one run, against 43.7 to 46.8. The estimate was 58, and
the difference was not traced. It is kept as `experiments/prefetch-after-acknowledgement.patch`, which applies to db19b56.

## Next steps

1. Relay the banks' halves of the sum through the workers, and the weights once per machine. That
   takes about 10 of 20 MB off the coordinator's link.
2. For `constrained` (94 against a roofline of 154): run two halves of the batch out of phase, so
   that the link works during rounds, and reveal `u` from both servers, which takes 5.6 MB off each
   server's input. The goal of 150 needs both.
3. For `distant` (44 against 80): 2-bit comparison leaves, and material paced behind the activations
   of all of a bank's connections. Neither profile was tuned.

## With shorter checkpoint intervals

Commit 5cb3d21 ran in turn with 9acdb40 and `baseline` on one set of machines, with no selection. The hypervisor took
10% to 50% of the processor time of three to six of the 22 machines in a run.

| Profile | 5cb3d21 | 9acdb40 | `baseline` |
|---|---|---|---|
| `regional` | 242, 205, 247 | 235, 231, 242 | 157, 149, 149 |
| `regional`, Adam | 145, 142, 133 | 116, 122 | |

The same 9acdb40 had given 279 to 307 and 143 to 202 on other machines, so the machines explain the drop. The guess that
replacing the four worst would restore it was wrong: Adam then gave 132, and after a fifth replacement 126, 134 and 152,
because the steal time moved to other machines. Adam's 25 rounds each wait for the slowest of 24 workers. The next step is
fewer rounds and less material in its update; see [update latency](update-latency.md). A rough roofline is 325 steps per
minute: SGD's chain of 122 ms, plus 25 rounds of 2.5 ms. It omits Adam's larger sums and material.

`constrained` gave 81, 83 and 81, against 94 to 99 before, and `distant` 47, 48 and 47 against 44 to 47. Neither ran in turn
with the older code. On `constrained`, the mean step is 3% to 7% longer than the median, which bounds the direct cost of
the two checkpoints in its 40 steps. The rest of that drop is unexplained.

Later, the two ran in turn on `constrained`, with one machine of 4 cores and 4 workers per server: 90, 86 and 81 for 9acdb40, and 91,
95 and 91 for the code of f28120e. So the drop was not in the code. These runs lasted 30 s, and no digest was compared.

## A trace of `distant`

The largest bank's 4.3 MB of activations need 350 ms, and arrived over 720 ms. Two causes showed:

- The next step's 3.5 MB of material share the uplink with them.
- Its ten chunks use ten connections, which share the link equally. So the first chunk arrives late, and the 280 ms of downloads
  hardly overlap with the uploads.

One run each of 30 to 42 s, with 2 machines of 4 cores and 4 workers per server, and no digest compared:

| Variant | Steps per minute |
|---|---|
| Unchanged | 48 |
| Material only after the sums have left the kernel (`experiments/prefetch-after-sums.patch`) | 41, beside a bank machine with 77% steal time |
| One route per bank, with a window of 16 chunks (`experiments/one-route-per-silo.patch`) | 53 |
| Both | 54 |
| Two routes per bank | 50 |

With one route, the best steps take 0.92 s, as calculated for an uplink that sends in order. But 8 of 26 steps took 1.4 to 1.6 s,
and only 2 of those had a checkpoint. The cause of the others was not traced. Both patches apply to 80cf1d2.

Neither was kept. One route leaves the largest bank one process on fast links, so it would have to be an option that both servers
learn, and it still misses the goal of 56. On `constrained`, material after the sums gave 88, 87 and 90 against 91, 95 and 91.

On `constrained`, the trace shows the update's 12 rounds ending 175 ms after the commit, and the range check ending 110 ms after the
last sum. Each of those rounds queues behind bulk messages on the server's one link.
