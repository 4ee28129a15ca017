# Emulating links on one machine

Except for the last section, this entry describes commit 05ad4cc, which was never released.

## Problem

With four banks at 100 Mbit/s, 6bd944d falls to about 120 steps per minute, and each slow bank retransmits
about 16 segments of up to 60 KB per step. Seeing that took 22 machines. Loopback has no queue to overflow, and the
development kernel has no netem.

## Options

| Option | Result |
|---|---|
| A TCP proxy that delays bytes | Not built. It terminates the connection, so the sender sees no loss and no round trip |
| tbf on veth pairs, with a forwarder for the delay | Not built. The forwarder handles every packet anyway, and a queue is five lines there |
| One TUN device per namespace, and one thread for the queues, the delay and the loss | Chosen |

## Checks

One connection over 100 Mbit/s and 20 ms measured 20.6 to 20.9 ms and 92 to 94 Mbit/s, with BBR or CUBIC and an MTU of 1,500 or 60,000.

The default job keeps the benchmark model, because a slow bank's bytes are mostly its term of the silo sum, which does not
depend on the batch. It has 4 banks, batches of 512 and 4 workers per server. Commit 6bd944d, 40 steps, on 4 cores of a busy machine:

| Links | Steps per minute | Retransmissions |
|---|---|---|
| `regional` | 236, 235, 235 | 133 to 143 in all, without a drop |
| `mixed`, in turn with those | 145, 145, 141 | 932 to 1,072 at the slow bank |
| `mixed`, with the slow bank patched to send in order at 95 Mbit/s | 170 | 100 in all |
| For comparison: `mixed` on 22 machines | 119, 121 | 619, 683 at one slow bank |

The cores limit `regional` here: one earlier run gave 334. While other work shared them, both profiles ran at 80 to 100
and the difference vanished, although the retransmissions remained. The queue length of 50 ms was chosen for its retransmissions:
with 8 workers and batches of 768, queues of 20, 50 and 100 ms gave 40, 18 and 9 per step at the slow bank.

With an MTU of 1,500, the thread was up to 12 ms late at the 99th percentile, against 1 to 2 ms at 60,000. Each
result therefore includes that figure.

## What the port changed

The emulator now injects faults and can put HAProxy before each server. It still does not rank commits as separate machines do on fast links. With 14 banks and
8 workers on 4 emulated machines per server, on an idle 32-core host, in turn:

| Links | Tree | Steps per minute | d26514a | On separate machines |
|---|---|---|---|---|
| `mixed` | 8221104 | 163, 171, 190 | 119, 122, 123 | 1.91 times d26514a |
| `regional` | 8221104 | 199, 183, 198 | 256, 266, 251 | 1.13 times |
| `regional` | ea55ac8 | 166, 185, 181 | 236, 265, 255 | |
| `regional` | ea55ac8 with the larger chunks | 190, 185, 184 | The same | |
| `regional` | ea55ac8 without the link meter and its initial rate | 257, 274, 279 | The same | |

So the cause is the link meter, and not the chunk size or the probes. Without it, the emulator gives 1.09 times d26514a, close to the separate machines.
The likely mechanism: the emulator's one thread delivers packets up to 6 ms late at the 99th percentile, for all of a node's connections at once. The meter counts any shared delay above 2.5 ms as a
queue, and paces the node below its link's rate. The emulator cannot rank such commits until its thread is faster, or the meter tolerates jitter.
[The meter now does](link-meter.md), but the thread still limits `regional`.
