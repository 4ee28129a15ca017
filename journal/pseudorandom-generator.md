# The pseudorandom generator

## Problem

Every mask and one share of all dealt material come from a seed, so keystream speed bounds the step
time. The cipher must come from a library.

## Options

`cryptography` 51 with OpenSSL 4.1, one Zen 5 core, encrypting a zero buffer into 1 MiB of output.
GB/s, best of nine samples:

| Cipher | 16 KiB per call | 64 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|
| AES-128-CTR | 8.1 | 9.1 | 9.2 | 9.4 |
| AES-256-CTR | 6.1 | 6.8 | 6.8 | 6.8 |
| AES-128-GCM | 14.0 | 18.2 | 19.8 | 20.0 |
| AES-256-GCM | 12.5 | 16.0 | 16.9 | 17.5 |

An earlier run on a busier host gave 5.7 for AES-256-CTR and 13.7 for AES-256-GCM at 64 KiB.

The expectation was that CTR, which does less work, would be faster. GCM is 2.4 times faster even
though it also computes an authentication hash; presumably only OpenSSL's GCM code uses 512-bit VAES.

## Decision

`Stream` encrypts zeros with AES-256-GCM and never computes the tag. The output is exactly the
AES-256-CTR keystream from counter 2, and a test checks that, so the choice of mode can change
without changing any stream.

- AES-128 would gain 14%. That does not justify 128-bit keys when a run uses millions of them.
- 64 KiB per call is within 9% of the best size, and the zero buffer takes little cache. The cipher
  writes directly into the result array.
- GCM limits a stream to 64 GiB, far above the material of one attempt.
- Derivation, fingerprints and the AES key are keyed BLAKE2b hashes with different personalization
  strings, so a logged fingerprint is independent of the stream and of all child seeds.

| Operation | Time |
|---|---|
| `Seed.derive` | 1.9 us |
| `Stream(seed)` | 4.3 us, of which 3.5 us create the cipher context in either mode |
| `draw_words`, 64 words | 1.3 us |
| `draw_words`, 1 MiB | 69 us |

## Without AVX-512

On Zen 3, a stream of 512 KiB took 150 us with GCM and 92 us with CTR. `Stream` now uses CTR unless
the processor has AVX-512, and the test checks both modes. [single-host.md](single-host.md) has the
gain per step. An AVX-512 processor without VAES was not measured, and keeps GCM.

## Public randomness

Row order, dropout and hashing need random access and no secrecy, so `ring/keyed.py` uses the
SplitMix64 output function instead of AES: 0.25 ns per uniform value. The row permutation is an
eight-round Feistel network with cycle walking, so it needs no table for 60 million rows. It takes
7 ns per index at that size, or 29 us for a batch of 4,096.
