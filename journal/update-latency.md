# Hiding Adam's update

## Problem

With Adam and embeddings, one machine kept 62% to 70% of SGD's rate, and the target is 70%. The
weights reached the workers 43 ms after the commit, where SGD's were ready before it.

## Wrong guess: the cost of a task

A task of 8,225 parameters takes 9.5 ms per server, 4 of them fixed Python cost, so the plan was native
kernels. The profile is flat: the largest entries are the AES streams at 7% and the table lookups'
products at 5%. And 9.5 ms could not explain an update that took 70 ms.

A trace of every message, with each process's processor time, showed three other causes:

| Cause | Evidence |
|---|---|
| One worker had two update tasks and another none | Six tasks ended 6 to 25 ms after the next attempt began, and two at 43 and 45 ms. The choice of dealers weighed a busy worker against a large bank's uplink, and one worker served only large banks |
| The operands left late | The coordinator cut and sent 3.2 MB of state with the gradient, between the banks' halves of the sum. The last task started 15 ms after the gradient was open |
| The state was stored late | It waited for the weight checks, which queue behind row tasks. Its 2.6 MB then shared the store's thread with the two payloads that the commit waits for |

## Changes

Zen 3, 32 cores, 100 steps, three alternating runs, in steps per minute. Each block is one comparison.

| Code | SGD | Adam |
|---|---|---|
| A worker gets a second task only when none is idle (74eb0c6) | 462, 454, 508 | 301, 326, 362 |
| With that, weights joined into one message and a threaded broadcast | 420, 427, 458 | 309, 327, 344 |
| | | |
| 74eb0c6 again | 423, 471, 508 | 330, 352, 391 |
| With that, joined weights, the state sent ahead and stored at once (7a1f715) | 494, 504, 563 | 377, 396, 410 |

The first change was measured by itself only on a busy host, where equal runs differed by 40%. The
three changes of the last row were not timed separately. Their phases were: with SGD the state is
durable after 15 to 18 ms in place of 57 to 67, and with Adam the commit follows the last sum by 35 to
36 ms in place of 37 to 45.

On Zen 5, six alternating pairs of 200 steps then gave Adam 78%, 69%, 81%, 80%, 77% and 85% of SGD.

Two smaller changes came later, and have no timing of their own:

- `matrix[:, columns] = values` took 0.20 ms where one assignment per row takes 0.03.
- The server that gets a task's material alternated with the sum of the dealer's and the task's
  index. Dealers are chosen in descending order, so five of six tasks sent theirs to one server.

## What failed

**Sending from several threads.** The coordinator spends 10 ms per step on the banks' halves and 5 ms
on the weights, in calls that release the interpreter lock. With 8 threads, and the event loop waiting
for them, SGD lost 6% to 10%: the halves still took 18 ms, and the range checks' messages could no longer
go in between. Each 256 KB needs the lock three times, and the wake-ups probably cost as much as the
calls. `experiments/threaded-broadcast.patch` applies to 74eb0c6.

**Delaying the prefetch on real links.** A bank sends the next step's material while its activations
are still in flight. A delay of 45 ms gave 287, 298 and 259 on `regional`, against 281 and 297.

## Not built

Workers could relay the banks' halves. That halves the coordinator's 8.3 MB, for an estimated 7% on
either profile. But the half and its release would then travel on different connections, and a silo
would need a second path for a half that never arrives.
