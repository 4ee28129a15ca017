# Processor time per step

## Problem

One 32-core machine keeps about 24 cores busy, so its rate follows the processor time of a step. With 60 banks, a worker computes
about 22 row tasks in one burst, and the slow banks' tasks wait behind the others.

## Method

The machine was a virtual Intel Xeon with AVX-512, IFMA and AMX, at a load average of 35 to 250. The same commit took 1,225 ms of
processor time per step in one run and 1,487 in another, so **the variants of each comparison ran at the same time**. The times are the
nodes' user and system time between step 5 and the last steps. A variant without effect then differs by under 1%. All variants gave the same digest.

`py-spy` misled: it counts a preempted thread as running, and had `send` at 7% to 10% and the idle event loop at up to 38%.
The causes below are from `perf`, and from a `SIGPROF` handler that records the Python stack.

## Profile of 7680aa2

Milliseconds per step, with the AVX-512 kernels:

| | 14 banks, batch 4,096, 10 workers per server | 60 banks, batch 16,384, 8 workers |
|---|---|---|
| Workers | 781 | 1,952 |
| The largest bank | 134 | 375 |
| The other banks | 511 | 2,517 |
| Coordinators | 55 | 84 |

| The workers' share, by Python stack | 14 banks | 60 banks |
|---|---|---|
| Sending and receiving, with TLS and the kernel | 38% | 34% |
| Matrix products | 17% | 25% |
| The rest of the row tasks, without sending | 15% | 25% |
| Parameter tasks, with their sending | 14% | 5% |
| Assembling the published weights | 8% | 2% |
| Pseudorandom streams, included above | 7% | 7% |

With 14 banks, a step makes 430,000 Python calls in about 400 ms of interpreter time. That is 1 us per call, probably because each task's
arrays evict the interpreter from the caches. With the AVX2 kernels and 60 banks, products are 40% of a worker.

## What each change gained by itself

| Change | Case | Before | After |
|---|---|---|---|
| [Products on AMX](matrix-product.md#later-amx) | 14 banks, all nodes | 1,402 | 1,355 |
| | The largest bank | 113 | 98 |
| Shards copied by one native call, with the [balanced IFMA kernel](matrix-product.md#later-balancing-ifma) | 14 banks, all nodes | 1,501 | 1,418 |
| [Huge pages](allocator.md#later-huge-pages) | 14 banks, all nodes | 1,545 | 1,510 |
| The three kernels below | 60 banks with narrow uploads, workers | 2,281 | 2,193 |
| The ReLU's product in 37 bits, and counting a queued message's bytes once | The same | 2,193 | 2,190 |
| All of them | 14 banks, all nodes | 1,511 | 1,354 |
| | The same with the AVX2 kernels | 1,812 | 1,734 |

A fused shard is 513 rows of about 13 words. NumPy took about 40 us to copy one, with its views, and a step makes 1,200 such copies.

The 37-bit product gains only on AMX, and only while the core's other thread is idle: 144 x 512 x 128 then runs at 54 GMAC/s instead of 27.
Counting bytes once removes about 20,000 of the workers' 280,000 calls per step. Its gain is below what this method resolves.

| Kernel, on 144 x 512 words in the L2 cache, us | AVX2 before | After | AVX-512 before | After |
|---|---|---|---|---|
| `convert_bits`. GCC had not vectorized its loop, whose condition had a comma operator. `shift_share` shares that loop | 83 | 29 | 84 | 24 |
| `widen_share`, against `convert_bits` alone. It replaces four NumPy passes too | 83 | 40 | 84 | 28 |
| `unpack_low_bits`, a whole cache line at a time | 80 | 48 | 41 | 31 |
| `pack_low_bits`, the same | 27 | 19 | 15 | 15 |

## The rate on one machine

No quiet measurement exists yet. `main_job.py local` with 120 steps alternated between 4f0180b and release 0.2.0 while other jobs raised the load average from 14 to 120:

| Kernels | 4f0180b | 0.2.0 | Ratios |
|---|---|---|---|
| Default | 832, 487, 263 | 798, 489, 167 | 1.04, 1.00, 1.57 |
| AVX2 | 785, 171, 184 | 694, 303, 230 | 1.13, 0.56, 0.80 |

Only the first pair of each row ran below a load of 25, so these rates do not decide whether the required 1.15 holds. If the rate follows the processor time, the
earlier 1.10 becomes 1.23 with AMX and 1.15 with AVX2. The goal of 1.5 needs another fifth to a quarter of the time removed. Four runs at once were not measured.

## What failed or was not built

| Attempt | Result |
|---|---|
| Emptying OpenSSL's output buffer after each record, so that it stays in the L1 cache | 1,363 against 1,357 |
| The same with `SSL_MODE_RELEASE_BUFFERS` | 1,357 against 1,357 |
| Arrays aligned to 64 bytes | 1,451 against 1,418, with four times the page faults |
| The interpreter's objects in huge pages too (`PYTHONMALLOC=malloc`) | 1,296 against 1,311. It needs an environment variable |
| [Cheaper AVX2 products](matrix-product.md#later-no-gain-on-avx2) | No gain |
| An own VAES stream | Not built. OpenSSL's GCM already uses VAES, at 12 GB/s here, and the project writes no cipher |
| Drawing a small bank's masks before the sum arrives | Not built. By the profile, it would move about 2 ms of a 600 ms step |

Wrong guesses: that AMX would make products three times as fast, that the TLS copies were slow because of their buffers, and that
fusing the row task's elementwise passes would matter. On 128 columns, none of those passes exceeds 1% of a worker.

## Independent test

A fuzzer compared the new kernels with NumPy and Python integers: eight layouts, the limbs' limits, rings of 1 to 64 bits, and depths up to 131,073. About 42,000 cases
gave no wrong integer. They ran under GCC, Clang 14, AddressSanitizer and UndefinedBehaviorSanitizer, after `fork`, in four threads with a signal every millisecond,
and with an alternate signal stack so small that Linux refuses AMX. On aarch64 in QEMU, 400 cases gave the checksum of x86-64.

**On AMX, the running time showed a fraud row.** With `pos_weight = 20`, a chunk's cut gradient had 14 to 19 bits in most steps, and 25 to 27 bits in the others once the weights had grown.
That is a fourth limb. The gradient's scale follows the class weight, and the other four runs reached 24 bits, exactly the limit. A product now has at least 3 x 4 limbs.
Median microseconds for both backward products of 144 x 256 x 512, alternating in one process:

| | No large row | One row of 26 bits |
|---|---|---|
| Before | 606 | 700 |
| After | 712 | 711 |

So these products cost 17% more, and are still faster than AVX-512's 1,210. The figures above precede this change. `tests/unit/ring/test_amx_work.py` counts the tile multiplications: 11,520 or 15,360 before, and always 15,360 now.
The time now changes above 32 bits. With the float64 kernels it changes above 28, as in 0.2.0, and doubles at 30. No run reached either.

| Other check | Result |
|---|---|
| Undefined behaviour | One signed vector addition in the narrow AVX2 kernel overflowed. Python's `-fwrapv` had made it harmless. Fixed |
| Clang 14 | It lacks `amxint8intrin.h`, so its build has no AMX kernels and selects `avx512` |
| The bits above 37 in an opening's last words | By reading: those words are sent whole, and their pad and mask have 64 uniform bits |
| Proportional set size of 30 `many-silos` silos after 200 steps, MB | Median 46 to 47, against 45 with 7680aa2. The largest process, a silo with 1,000 rows per step, has 59 to 61, against 63 |

## One host against d26514a

`benchmarks/main_job.py local WORK --runs 1 --seed 61 --rows 500000 --steps 120`, with each commit's own script, on a 32-core AMD EPYC with AVX2 that ran nothing else.
Rates are steps per minute, with the CPU seconds of steal in parentheses. Every digest was right. The last pair's steal includes a following run with 1,000 banks.

| d26514a | 935cfabe | Ratio |
|---|---|---|
| 470 (157) | 686 (29) | 1.46 |
| 643 (34) | 613 (72) | 0.95 |
| 661 (24) | 745 (6) | 1.13 |
| 747 (2) | 798 (0) | 1.07 |
| 792 (3) | 782 (22) | 0.99 |

The median is 1.07, which misses the target of 1.15. Steal explains much of the spread, and the pair with the least also has 1.07.

## Next steps

The profile is flat, and the largest part is now the messages. With 14 banks the nodes send about 2,000 per step, and the workers spend about 100 us on each that they send or receive.
Of those, 360 carry weights between siblings and 280 carry term seeds. Sharing the weights between the workers of a machine would remove
the former and 20 assemblies of the same two matrices. A step also creates 900 streams, at 30 us each with cold caches against 4 us in a loop.
