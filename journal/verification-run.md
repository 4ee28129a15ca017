# The verification run

## Problem

Nothing authenticates a server's shares. `tests/cluster/tampering/test_undetected_deviations.py` changes the model from one worker, and no
node notices. `verify` finds that, but needs all banks' rows in one place, which is what the banks cannot do.

## Decision

The banks repeat the reference run among themselves, and the servers add up tagged, masked terms.

**One implementation of the step.** `CentralRun` combines values of several silos in three places: the row counts and the setup, a
pass's terms, and the sub-bins. Each now calls an optional function that adds the other banks' terms. A bank runs that class in a thread with its own
rows. A new layer, loss or optimizer needs no verification code. A copy of the step for one bank would have needed each
of them twice.

**Tags modulo 2^64.** The design's prototype used four inner products over the integers, modulo 51-bit primes, because modulo 2^64 an error of
2^63 passes half of all keys. It took 3.5 ms per tag. But its tags fail an honest sum that wraps, and training defines its sums modulo 2^64: the row
fingerprints of older runs wrap by construction. It also limited a sum to 2^20 words and a run to 4,096 banks.

| Option | Why not |
|---|---|
| Primes, with 16 more bits per word so that no sum wraps | 25% more traffic |
| Primes, and a second try in 32-bit halves after a failure | The retry tells the servers that a sum wrapped, and the banks must agree on it |
| 64 independent inner products modulo 2^64 | 110 MB of keys for the main job's 215,000 words |
| **Two products with 64 uniform vectors each** | Chosen |

The term is a matrix X of about sqrt(n / 64) columns, and the tag is (A X) flattened, times C. Each product lets a nonzero error through with probability
at most 2^-64. On a busy machine, in CPU time, for 215,000 words:

| Columns | A X | Second product | Drawing the keys |
|---|---|---|---|
| 58 | 2.2 ms | 0.12 ms | 0.7 ms |
| 128 | 2.8 ms | 0.28 ms | 1.2 ms |
| 256 | 2.3 ms | 0.63 ms | 1.5 ms |

I guessed that keys of one bit, which give the same bound, would be faster in the kernel. They were not: 1.9 to 2.8 ms. With 3 vectors instead of 64,
a test measures the acceptance rate of the worst error, and finds 1 - (7/8)^2 within 0.04.

**Fresh keys instead of derived ones.** The design derived the keys from the servers' stored keys for the silos and an attempt ID. Each server now draws a random key
per attempt and never stores it, and a bank's pad seeds live in one object that serves one attempt. No restore or replayed nonce can then repeat a
key, so there is nothing to check. The head's hash binds the job, the run and every plan.

**Pads per bank.** With only a mask under the banks' common key, one server and one bank could read every bank's term, which training does not allow them.
So each half has a pad from the other server, as in training. Every bank sends a term of every sum, so a server cannot ask for the pads of a subset.

**Snapshots stay at the bank.** The design allowed checkpoints through the servers, checked by tags. Local snapshots need no protocol. A bank that
loses them makes all begin again, which costs time only.

**Coordinators only.** Each adds up half of every sum, in 22 ms of CPU per step of the main job. Workers would divide that, at the price of their placement and failure handling.

**A bank's range error.** A zero term from that bank would have given the others a sum without its rows, and by subtraction from training's sum its term. It sends random words
and a flag instead, so that all banks raise the error at the same sum.

## Measurements

Main job, 14 banks, 1.4 million rows, one 32-core host that other work kept at a load average of 15 to 100. Start-up is included, and every bank passed.

| Steps | `local` | `verify --distributed` | CPU time of `local` | Of the verification |
|---|---|---|---|---|
| 200 | 29.8 s | 19.1 s | 343 s | 127 s |
| 500 | 174.7 s | 86.9 s | 819 s | 295 s |
| 300 | 42.2 s | 19.7 s | 447 s | 176 s |
| 300 | 44.4 s | 30.1 s | 451 s | 174 s |

A step's longest chain is one bank's process, 35 ms of CPU, and then a server. The three largest banks use the reference's process pool. A run of 500 steps also passed
through 12 kills of the servers and banks at random times. All 28 stored runs of earlier releases that have a released model at every bank passed, with their metrics.

Of the 328 tampering cases that corrupt a payload or alter, add or move a task's message, 21 ended with another model. Every bank's verification of those failed.

## What failed

The first signed results could not be read back for any job with validation: decoding turned the metrics' integer counts into floats, so the signed JSON changed.
The main job has no validation, and hid it. The metrics now keep their JSON types.

## Independent review of the tags

A model that had not written them derived the bound again, and found the construction sound. For an error E in the words and D in the tag, a bank accepts if
(A E) C = D. The pads hide A and C completely. A E is zero with probability at most 2^-64, and otherwise each of C's 64 columns matches with probability at most 1/2.

| Attack | Why it fails |
|---|---|
| Errors only in the highest bits | They reach the bound and do not exceed it: the products are then those of bit matrices |
| A replayed sum, or a server's repeated key | The other server's key is new in each attempt, and the seed also has the sum's index, name, step and length |
| Other keys, heads or plans for a group of banks | Each group expects the tag pads of all banks under its own key, and those of the other group were never sent |
| A removed bank | The same, for that bank's tag pad. No sum has a term per row, so a server cannot remove rows |
| Pads of a subset, or twice | A server sends one sum of all banks' pads per index, and closes the sessions with the attempt |
| Another snapshot for a group | A bank needs the same step from both servers |

The stated bound was too strong in one respect. The banks share the keys, so a server can try an error at every other bank and then use one that passed. One given bank
of n thus accepts with probability up to n * 2^-63. Each rejected try leaves a `failed`, so 2^-63 holds for a pass of all banks. The threat model now says that.
The review's other finding was outside the tags: [the sealed optimizer state](bugs/unauthenticated-sealed-state.md).
