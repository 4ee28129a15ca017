# Placing work by measured speed

## The problem

With the [sharded data path](sharded-data-path.md), a message trace of `regional` showed the median chunk finished after 97 ms and
the last after 173 ms. The late chunks were on machines that lost 20% to 60% of their time to steal. Routes followed table sizes
alone, and worker k was tied to worker k of the other server, so one slow machine on either side spoiled a pair.

## The design

- Each server weighs its own workers from 0 to 4, and the attempt names both lists. Routes and shard owners follow from them.
- Any two workers may form a pair. With 40% slow machines, only 36% of fixed pairs have two good ones.
- A shard's cached shares move to a sibling with one message, so a change of weights costs no reload and no pause.
- The signal is the round trip of small probes to all workers of the other server in turn. It includes the machine's link queue
  and the worker's event loop, and the far side adds the same to every worker. Probes between siblings cannot tell two machines
  apart, and probes from the coordinator favour its own machine.
- An integrating controller lowers a machine's weight while its round trip exceeds the fastest one's by more than 3 ms.

**The first probes missed the stalls.** A machine with 55% steal showed only 1 ms more than the others, because a worker that is
not running sends no probe. A probe now counts from when it was due.

## Measurements

Separate runs differ by 15% from the machines alone, and could not rank these variants. Alternating the variant every 5 steps
inside one run can. One machine had 66% steal in this run. Mean step on `regional`:

| Weights | SGD | Adam |
|---|---|---|
| The controller (chosen) | 177 ms | 295 ms |
| Equal | 297 ms | 474 ms |
| Only the best two machines | 215 ms | 327 ms |
| Only the best three | 201 ms | 316 ms |
| 4, 4, 2 and 1 by rank | 204 ms | |
| The controller, and workers that poll instead of sleeping | 169 ms | 290 ms |

Polling gains 2% to 4% for a whole core per worker, so it was left out. In another run, halving the weight of the coordinator's
machine made Adam's step 305 ms instead of 270. A tolerance of 1.5 ms gave 315 steps per minute against 317 and 343 for 3 ms.

## Dealers

The smallest banks dealt for the optimizer, which is 4 MB each with Adam. A silo's load is now its row count, plus a term for how
long after the median silo it has been finishing. So a small bank on a slow link stops dealing after a few steps.
