# The standard `ssl` module

## Problem

`net/tls.py` calls OpenSSL through a private binding of `cryptography`, which that project plans to drop. The version pin that this needs
can delay OpenSSL's fixes. The rule was to move to `ssl` unless it costs over 5% on `regional`.

## Measurement

[`experiments/standard-ssl.patch`](../experiments/standard-ssl.patch) puts `TlsSession` on `ssl.SSLObject`. Python 3.11 had Debian 12's OpenSSL 3.0.19.
The runs alternated, and every training run had the reference's digest. The 32-core machine was busy, with a load average of 30 to 85.

| | The binding and `_records.c` | `ssl` |
|---|---|---|
| CPU seconds per GB, both ends in memory, 1 MiB messages | 0.63, 0.61, 0.62 | 1.53, 1.55, 1.55 |
| The same with 32 KiB messages | 0.71, 0.74, 0.73 | 1.67, 1.70, 1.62 |
| Steps per minute on emulated `regional` links, 14 banks, batch 4,096 | 203, 206, 259, 215 | 292, 182, 199, 213 |
| The same with 4 banks and batch 1,024 | 316, 293, 255 | 246, 210, 274 |

## Decision

The binding stays. `ssl` takes 2.3 to 2.5 times the CPU time per byte here, and the median ratio of the seven pairs of rates is 0.89. The rates are
too noisy to fix the cost to within 5%, but nothing suggests that it is lower. Measure again on separate machines, and on a system with a newer OpenSSL.

A move would also have to solve two things that the prototype omits:

- `ssl` cannot switch off the check of extended key usage, so a bank's certificate with only `serverAuth` would be refused.
- It releases the GIL in every call. A session then needs a lock between the sending and the receiving thread; the prototype's does not cover the handshake.
