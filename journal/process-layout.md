# Coordinators, workers and lanes

## Problem

A step is about one CPU-second of work, of which a quarter is the Python interpreter, and it should
take 50 ms. One process per party cannot do that, and the result must not depend on the process count.

## Decisions

**Processes, not threads.** TLS and the engine release the interpreter lock every few microseconds,
so threads would mostly hand it to each other. This was not measured for the nodes. The reference
run uses threads, and on a loaded machine 8 of them kept 2.6 cores busy.

**A coordinator runs no protocol.** It only adds shares and opens them under its storage mask. All
other work is a task with one dealer and one worker pair: a chunk of rows, or a slice of the
parameters. So Adam, clipping and range checks scale with the workers like the rows do.

**Every pass is the same attempt.** Statistics, steps, checkpoints, validation and export each form
secure sums, commit a record and release it. There is one recovery path, and a silo's state is a
function of the released records. The initial server state also comes from a silo, so that a warm
start's weights never reach a server.

**A silo's lanes share memory.** Each lane has its own connections, but the main process adds the
lanes' gradients, so a bank uploads one gradient and not one per process.

**Any lost link fails the attempt; a lost coordinator link ends the session.** Nothing is resent or
resumed. Reconnecting everything costs time with 1,000 silos, but leaves no partial state to reason about.

**A second copy is refused while the first answers a ping.** Letting the newest connection win would
make two copies displace each other forever. Letting the oldest win would make a restarted machine
wait 6 s for the heartbeat. For silos, a second copy is simply another replica.

## Task sizes

An Adam task took 6.8 ms for 4,113 parameters and 9.5 ms for 8,225, so 4 ms of it is fixed. A first
rule of 16 small tasks for Adam gave each of 8 workers two of them. Now a worker gets one task per
program. Likewise a silo starts a child process only for 2^24 multiplications per step: with the
earlier rule of one per route, the largest of 1,000 silos took 76 MB for a model of 1,089 parameters.

## Left as it is

The coordinator sends every silo its half of the sum, and receives a few small messages from each.
With 1,000 silos on Zen 3, 133 ms of a 411 ms step passed between a commit and the next start.
 Relaying through the workers would remove it, at the
price of a second path on which a release can be lost.
