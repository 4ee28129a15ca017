# Transport

## Problem

A benchmark step moves about 200 MB through TLS in messages of 0.1 to 4 MB, and about 600 small messages. At
1 CPU second per GB on each side, TLS alone costs 0.4 core seconds a step: a quarter of a 32-core machine at
50 ms a step.

All figures are from a shared 32-vCPU AMD EPYC virtual machine with other load on it (load average 1 to 5),
Python 3.11, over loopback. A range covers three runs.

## TLS implementation

Two processes, 1,000 messages of 1 MiB, AES-256-GCM, Reno, in a throwaway script:

| Option | GB/s | Sender CPU s/GB | Receiver CPU s/GB |
|---|---|---|---|
| No TLS (the floor) | 4.47 to 4.92 | 0.18 to 0.22 | 0.13 to 0.14 |
| uvloop's TLS, `BufferedProtocol` | 0.95 to 0.99 | 0.93 to 0.96 | 0.95 to 1.04 |
| `ssl.SSLSocket` (blocking, so an upper bound for `add_reader`) | 0.73 to 0.79 | 0.92 to 1.28 | 0.90 to 1.03 |
| `ssl.SSLObject`, `MemoryBIO`, 256 KiB socket calls | 1.05 to 1.11 | 0.76 to 0.86 | 0.77 to 0.95 |
| pyOpenSSL on the socket | 1.19 to 1.51 | 0.52 to 0.67 | 0.66 to 0.81 |
| pyOpenSSL, memory BIO | 0.47 to 0.50 | 1.96 to 2.12 | 0.74 to 0.80 |
| `cryptography`'s OpenSSL binding on the socket | 1.66 to 1.92 | 0.43 to 0.45 | 0.52 to 0.57 |
| **The binding, memory BIO, 256 KiB socket calls** | 1.97 to 2.94 | 0.31 to 0.44 | 0.32 to 0.51 |
| The same with BBR, this machine's default | 1.29 to 1.36 | 0.67 to 0.77 | 0.48 to 0.55 |

Kernel TLS was not available: Python 3.11 has no `OP_ENABLE_KTLS`, and the kernel lists no `tls` protocol.

The first guess was that copies and system calls dominate, so that the choice lay among the standard library's
three options. The cipher was the largest part. `ssl` links the system's OpenSSL 3.0, whose AES-256-GCM ran at 1.7
to 2.1 GB/s. The OpenSSL inside the `cryptography` wheel has AVX-512 code and ran at 12.8 GB/s on 1 MiB.

pyOpenSSL reaches the same OpenSSL, but its `recv_into` and `bio_read` copy through temporary buffers, and importing
it added 3.6 MB and 57 ms to each process against 0.2 MB and 3 ms for the binding. So `net/tls.py` calls the binding.
The price is an interface without a stability promise. `pyproject.toml` therefore bounds the version; the tests
passed with `cryptography` 45.0.7, 49.0.0 and 51.0.1. Certificate verification is OpenSSL's own, with no callback.

Each change by itself, as CPU s/GB of both sides together (medians of the table):

| Change | From | To |
|---|---|---|
| The newer OpenSSL, on a socket | 2.13 | 0.99 |
| Memory BIO: one system call per 256 KiB instead of one per 16 KiB record | 0.99 | 0.77 |
| Reno instead of BBR on loopback | 1.27 | 0.77 |

## Tried and not kept

- **AES-128-GCM.** In one process without sockets, encryption and decryption took 0.48 to 0.50 s/GB against 0.44 to
  0.53 for AES-256-GCM. The gain is within the noise, so the only suite is AES-256-GCM.
- **A native loop around `SSL_read`**, which returns one record per call. A call through the binding costs 0.23 us, or
  0.015 s/GB, of the 0.24 s/GB that decryption takes. It was not written.
- **Chunks of 64, 128 and 512 KiB** (under BBR): 1.45 to 1.83, 1.00 to 1.27 and 1.51 to 1.91 GB/s. No order appeared
  through the noise, and 256 KiB stayed.

## Result

`python benchmarks/transport.py`, with framing, allocation of each payload and the event loop:

| Measurement | Result |
|---|---|
| 0.1 MB messages | 1.53 to 1.77 GB/s; CPU s/GB 0.46 to 0.61 to send, 0.56 to 0.65 to receive |
| 1 MB messages | 1.74 to 2.15 GB/s; 0.37 to 0.57 and 0.43 to 0.50 |
| 4 MB messages | 1.60 to 1.81 GB/s; 0.41 to 0.52 and 0.53 to 0.62 |
| Round trip of a small message | p50 162 to 190 us, p99 297 to 793 us |
| 1,000 connections opened at once from one process | 1.60 to 1.81 s; 0.87 to 1.07 s of listener CPU |
| Heartbeats of 1,000 idle connections | 2.1% to 2.3% of a core (4.6% for 2,000, one run) |

A round trip with bare `epoll` and no TLS took 106 to 108 us, and 25 us with both processes on one core, where this
transport took 90 us. So waking an idle virtual CPU is about half of a small message's latency.

The remaining cost per GB is about 0.23 s in OpenSSL's record layer on each side, of which the cipher is 0.08 s, and
0.13 to 0.22 s in the kernel. Further gains must come from sending fewer bytes.

## Socket buffers

1 Gbit/s at 80 ms needs 10 MB in flight. Setting `SO_SNDBUF` or `SO_RCVBUF` disables Linux's autotuning and is capped
by `net.core.wmem_max` or `rmem_max`, so an unconditional 16 MiB would shrink the buffers of a stock kernel.
`configure_socket` sets a size only if the result exceeds the autotuning limit. Here that gives an 8 MiB send buffer
and a receive buffer that autotunes up to 32 MiB. One connection can fill such a link only after an administrator
sets both limits to 16777216. No link with real delay was measured, so other links than loopback keep the system's
congestion control.

## Heartbeats

One timer ticks for all connections. An idle connection sends a heartbeat every 2 s, and 6 s of
ticks without a received byte abort it. Counting ticks instead of seconds makes a pause of the process itself count
as one tick. With real processes, three pauses of 3 s by SIGSTOP kept the connection, and a permanent one was detected
after 4.0 to 4.9 s (6 to 7 s after the last byte).

That was with one tick per second. Each process ticks in its own phase, so the connections that one partition cut ended
up to 1 s apart, and each end aborted another attempt: a one-way partition between a bank's machine and the helper
stopped commits for 8.4 and 9.8 s, with four and five aborts. The tick is now 0.25 s, with the same timeouts in seconds.

## Bugs found on the way

- **A segmentation fault in the cycle collector.** A cffi pointer into a `memoryview` is an export of it, and Python
  3.11 crashes after it clears an exported `memoryview` that is part of a cycle; a five-line script reproduced it. Long-lived
  pointers now refer to the underlying mapping, and short-lived ones are released by a `with` block.
- **Closed connections kept their memory.** After 6,000 short connections the client had 459 MB and the listener
  404 MB resident. Releasing the TLS session together with the socket brought the client to 68 MB. The listener stayed
  at 386 MB, because the stored close error had a traceback that held the receiver's last payload. Raising a copy
  brought it to 61 MB.
- **A long `send` was silent.** Once the kernel buffer was full, nothing more left until the whole message was
  encrypted, which can exceed the heartbeat timeout. Each chunk now retries the backlog first. A 1 GiB payload took
  8.3 s before and 4.0 to 6.6 s after.

## Cost per message

A profile of `benchmarks/transport.py` gave, as shares of the samples outside OpenBLAS's idle threads: the kernel 40%,
Python 22%, the cipher 14%, and copies in user space 9%. Those are five copies, four of them inside OpenSSL.

The receiver made one `SSL_read` and one decoder call each for the prefix, the header and the payload. It now decrypts
4 KiB at a time and slices whole messages out of that block. Long payloads are still decrypted into their arrays.

Microseconds per message to send / receive, with both ends in one thread (10th percentile of 300 to 4,000 repetitions).
The machine alternated between two speeds about 30% apart, so each figure is the best of several alternating runs.

| Message | Released | Blocks of 16 KiB | Blocks of 4 KiB, and a fast path for a long message's head |
|---|---|---|---|
| No payload | 7.7 / 8.5 | 8.0 / 7.4 | 8.3 / 10.6 (only the slower speed occurred; released: 11.8 to 13.1) |
| 64 words | 8.7 / 9.8 | 9.1 / 8.3 | 9.1 / 8.6 |
| No payload, ten per read | 7.7 / 4.8 | 7.8 / 3.1 | 7.9 / 3.3 |
| 100 KB | 32.8 / 26.8 | 34.0 / 30.2 | 35.3 / 28.3 |
| 1 MB | 243 / 184 | 243 / 189 | 257 / 194 |

So receiving a small message costs 12% to 33% less. Sending costs up to 5% more, and long messages up to 8% more:
these columns include the lock and the second queue of [send priorities](send-priorities.md). Between two processes no
difference appeared through the noise. The cost per byte did not improve.

Not built:

- **Coalescing the sends of one event-loop iteration.** Counted in real runs, a small message followed another on its
  connection in the same iteration for 6% of the messages of `benchmark` (140 per step), and 32% of those of `many-silos`
  with 30 silos (440 per step, 88% of them `TaskWords` between peers). At the 8 to 15 us of a send, that bounds the gain
  at 2 ms and 7 ms of CPU time per step over all processes. A held message would wait for whatever computation comes
  next, and arming the send thread against that takes two system calls to save one. Fewer, larger tasks remove the same
  messages.
- **Sending from OpenSSL's memory BIO without the copy.** The binding has no `BIO_reset`, so only a read empties it. One
  copy is about 2% of the profile.
- **Skipping the read that returns EAGAIN.** uvloop calls a reader only once after a socket error, so a reset behind data
  would go unnoticed until the next write.
- **A timer wheel for heartbeats.** A tick over 1,000 connections takes 0.34 ms (0.27 ms as released), or 0.14% of a
  core. The rest of the 2.5% to 2.7% (2.2% to 2.5% as released) is the heartbeats themselves, which a connection in use
  does not carry.

## A limit that was fixed later

The binding has no call for a TLS key update, so a connection keeps its keys. RFC 8446 advises an update after about
2^24.5 full records (380 GB) for a margin of 2^-57; one connection can pass that volume in a run of several epochs.
A connection now ends before that; see [the independent review](independent-review.md).

## Later: native calls for each message

The figures above come from loops in which everything is cached. In a real step, a matrix product evicts the interpreter
between two messages. A sampling profile of the main job on one machine gave about 2,100 messages per step, and half of the
workers' time inside `net/`. Even a short Python function took 2 us there, and a call through the binding 3 to 6 us.

`net/_records.c` now makes the OpenSSL calls that every message needs. It gets the functions' addresses from the binding, so it
uses the same OpenSSL. It fills or drains a list of buffers and parses nothing. This removed the second decoder for 4 KiB blocks,
the receiver's lock, and the separate TLS record for a long message's header.

Processor time per step in ms at 05ad4cc, with both variants running at once on ten busy Zen 5 cores, three runs:

| | Workers | All processes |
|---|---|---|
| Through the binding | 959, 957, 1029 | 1670, 1675, 1789 |
| Native calls | 915, 896, 968 | 1609, 1594, 1711 |

That is 6% of the workers' time. Wrong guess: 12%, from adding up the profile's entries. A cache miss that one function no
longer takes often moves to the next.
