# Testing that servers see nothing and that no mask is reused

## Problem

A missing or repeated mask changes no digest, so no other test can see it. The checks also had to
survive changes to the protocol's messages, their order and the order of evaluation.

## Recording

A `sitecustomize` module wraps `Connection.deliver_message`, `Seed` and `Stream` in every node
process. A wrapper command would miss a silo's child processes, which start as `python -m`. An audit
hook saves each file before it is renamed or removed, which covers pruned payloads and old status
files. The true values come from a profile function on the reference run: every array in a frame of
the model code, so there is no list of tensors to maintain.

## Which check finds a missing mask

Each planted bug below leaves the digest right.

| Planted bug | Search for plaintext, uniformity, correlation | The same with the server's own streams zeroed | One pad per word |
|---|---|---|---|
| All of one server's streams are zero | Found by all three | Not run | Not run |
| No pad in `reveal`, linear server model | Found | Found at one of the two servers | Found |
| No pad in `reveal`, one hidden layer | **Missed** | **Missed** | Found |
| Each single draw zeroed in turn, linear server model | Not run | Not run | All found |

The missing pad in `reveal` lets the primary server add both shares, yet the share that it receives
is uniform, because it is a product with other masks. Zeroing the receiver's own streams on a real
cluster was meant to expose that, and with a hidden layer it does not. The weaker criterion "every
received word changes when the other server's seed changes" would hold for that share too, so it was
not built.

The check that works varies one draw at a time. A draw pads a word if flipping bit b of the draw
changes the word from bit b upward, which holds for addition, subtraction and XOR at any lane width.
Words are removed draw by draw, and none may remain. It costs two runs per draw: at most 3 s for a
row program and 11 s for Adam with clipping. It runs in one process, so the zeroed cluster runs stay
for the coordinators' openings and the silos' contributions.

## Which check finds a reused key

Storage masks are legitimately expanded many times: once to mask, then to unmask. The first rule
allowed a second stream only after the attempt's record existed. It raised a false alarm when the
helper died between its opening and its record, and it could not allow a next step that reads its
parent's state before the commit. The current rule uses call sites: a site masks if it is ever the
first to use a key, and no key may reach such a site twice.

| Planted bug | Key check | Close pairs of words | `duotrain audit` |
|---|---|---|---|
| Derivation ignores the attempt ID | Found | Found, in stored words | Found |
| Also one root seed per silo | Found | Found, in received words | Found |
| The row weights' mask ignores the attempt ID | Found | Missed | Not run |

Three runs of 216 SIGKILLs and 66 restored state directories each had about 7,000 to 7,800 stream
keys and 28 to 30 retried steps, with 2.1 to 3.3 million word pairs between attempts. Six faults of
each run restore every party at once, which no party can notice. No key was reused. A run took 84 to
91 s on a 32-core machine with a load average near 100.

## Statistics

Every comparison is an exact binomial tail or Hoeffding's bound at 1e-18. Among 131,072 words, that
detects two unmasked values, and 32 values of 20 bits under a repeated pad, but not 16.

The test for close pairs flagged 5 to 34 pairs in correct runs. They came from the shares of the
range check results: the other server's share is the result minus one's own, which is a dealt word.
That one message per attempt is opened by design and is now left out.

## Result

No check found a leak or a reused key in the product. With the exception's message added to a
failure report, the exception test fails, as it should.

What remains is by design. The summed silo gradient gives away fraud rows (median cosine 0.982
against a control of 0.357) and no legitimate rows (0.321 against 0.318); see
[the threat model](../docs/threat-model.md).

## Later work in commit 05ad4cc

That commit was never released, and the paths in this section refer to it.

### Several hosts

At 6bd944d, every privacy test ran on 127.0.0.1. One host name selects chunks of 384 rows, so no route
had a second chunk, and no run had worker weights, receipts or pacing. A row seed without its chunk index
reuses pads, yet it passed all 133 tests. The simulation did have separate host names, but its batch of 8
rows never filled a chunk, and it checked root seeds only. That mutant passed 50 schedules.

| Change | Reason |
|---|---|
| Each server process gets its own 127.0.0.x address, and the batch grows from 128 to 192 | The production rules then select the data path. Patching `is_remote` in one module, as one test did, selected only direct reveals |
| Worker weights and direct reveals follow fixed cycles | Their measured inputs hardly vary on loopback in three steps |
| `tests/support/deployment_branches.py` names seven branches. Several hosts must take all, and one host none | Otherwise the next rule that depends on the host is missed in the same way |
| The simulation has chunks of 2 or 4 rows, draws one of three host layouts, and shares the privacy tests' key check (`tests/support/key_use.py`) | The mutant now fails 36 of 50 unfocused schedules. The cost is within the noise: 0.46 against 0.51 CPU-seconds over 120 schedules |
| `tests/support/seed_mutants.py` omits one label each, in 15 mutants | Both suites detect all of them |

The other mutants showed two more gaps. The check counted streams, so it could not see a term seed that
is the same for both servers: the primary holds that seed and never expands it. It now also compares the
keys that the two servers receive. And with two workers, each server pads only one part of a sum, so a pad
without its part index passed on real processes and in 300 schedules. The validation sum now has smaller
parts, and the simulation's seed mutants run with three workers.

The forced exceptions found a hang in two of three runs. An exception in an event loop callback, here the
one that batches a worker's rounds, was only logged. Its message was lost, no connection closed, and the attempt
waited without limit. Such an exception now ends the process, which covers every callback at once.

That one message per attempt was left out while the servers opened the results themselves.

### A false finding from uninitialized memory

One serial run on 2 cores reported that the orchestrator's files held plaintext as raw float64. The search takes every array of the
reference run as plaintext, also buffers from `np.empty` that are not yet written. Those can hold bytes of an earlier test's server files.
With the heap filled with a documentation page, the search gave the same finding for that page in 2 of 3 runs. With zeroed buffers in
the reference run it gave none in 3. The files of the failed run were not kept, so the cause is inferred from this reproduction.

## What the port changed

The several hosts, the seed mutants and the zeroed buffers [are in the product's tests](bugs/privacy-tests-miss-pad-reuse.md). `tests/support/deployment_branches.py` now lists six branches,
and direct reveals are gone. The privacy tests also cover a verification run, but no standby, agent or sparse embedding.

## Standbys, top-ups, sparse embeddings and continued runs

`test_run_variants.py` in the privacy and the tampering tests added these, and found no bug. Two alarms were the tests' own:

- A standby stages a copy of each payload, which counted as a repeated mask. A copy at the server's other coordinator is now left out.
- A sketch has random words, so two honest runs release different sums. The tampering tests compare the decoded gradient.

A pause of the smallest of 14 banks did not always cause a top-up, because its rows can change over half of the counts. The bank now computes the retry's plan, and pauses only if a top-up can follow.
No test alters the messages of an election on real processes, and none has an agent.
