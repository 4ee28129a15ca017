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

## More than 32 silos

Weights stopped at 32 silos, because a change would make most silos open new connections. But where weights apply, each executor connects to every
worker in advance. Among 60 banks, a small bank opened its 16 connections at the start and none in 22 later changes. So routes need not stay fixed, and
only the number of connections limits weights, now to 256 silos. On 68 machines, `continental`'s median step fell from 855 to 619 ms. With 200
banks on one busy host, a machine at half speed had weight 0 after 13 steps, and the digest was right.

## The cost of a slow machine

`benchmarks/slow_machine.py` stops a machine's nodes for two thirds of every 15 ms. These runs had 14 banks and 8 workers per server on four emulated machines. Each pair is
10 s at full speed and then 10 s slowed, which includes the adaptation. The host was overcommitted, most in the first pair of each row, whose runs timed out before the digest's check.

| Slowed machine | Steps per minute | Cost |
|---|---|---|
| Workers only | 90, 101; 125, 118; 140, 121 | -11%, 5%, 14% |
| Workers and the active orchestrator | 93, 67; 119, 95; 121, 99 | 28%, 21%, 18% |

The limit of 15% holds for a worker machine, narrowly in the quietest run. No weight moves a coordinator's work. With 4 workers per server at a load average
of 150, one pair cost 34%, and the weights of healthy machines varied between 0 and 4. Separate machines are not measured.
