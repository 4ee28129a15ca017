# An independent check of the promises

## Problem

The tests under `tests/` were written with knowledge of the implementation, and most run under
`duotrain local`. `checker/` was written by a model that read only the design, the README, `docs/`
and `--help`. It deploys by `docs/deployment.md` and judges what users are told. Its README lists
every promise with its check, or the reason that it has none.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| How to see a lost step | Comparing final logs: a step that is lost and trained again leaves equal logs and, under `wait`, an equal digest | Poll `log`, `status`, the endpoints and the silos' heads during the run, and compare each with the final chain |
| How to see a missing fsync | `duotrain log` before a restart, which could recover the write-ahead log for the node | Read a copy of the database before each restart |
| How to count fingerprints | The final `audit` alone: a restore erases the lines that a reused seed would repeat. Removing duplicates by file offset hides the same bug | Follow each file from its size at every process start |
| How to find activations without knowing them | Recomputing them in float64, which does not give the fixed-point words | Test every 2 KiB of each payload for uniformity, and refuse arrays in text and undocumented files |
| How to search for weights | Single values: by estimate, 200,000 weights would match timing figures by chance | Pairs of consecutive words, and triples of decimal numbers |
| How faults reach a recorder | A request directory | The fault command signals the process itself, and a file lock delays the restart |

## Evidence that the checks can fail

- `tests/test_checker.py` applies 24 corruptions to a real record, at least one per check, and plants 6 leaks.
- Restoring both servers from backups (step 47 to step 26) made `reported_steps` and `durability`
  fail. The product halted with the documented message and committed nothing more.
- Wrong guess: `mode = "plaintext"` as a positive control for the scan. It passes, because the stored
  payloads are uniform in that mode too.

## Runs on loopback

Each had 3 cores of a loaded machine and 2 workers per server. Faults were kills, SIGTERM, pauses and
emptied, copied and restored state directories. Each job ran once.

| Job | Steps | Faults | Steps off schedule | Worst time from ready to commit | Failed checks |
|---|---|---|---|---|---|
| `demo`, 4 silos | 600 | 10 | 0 | 0.69 s | None |
| `benchmark`, 6 silos | 160 | 12 | 0 | 1.11 s | None |
| `fraud-team`, 5 silos, batch 1,024, `defer` | 220 | 14 | 57 | 0.92 s | `late_parties` |
| `demo`, 4 silos, Adam, 2 replicas, `defer`, validation | 500 | 22 | 24 | 0.84 s | `late_parties` |
| `demo`, 4 silos, `defer` with a window of 10 steps | 500 | 20 | 77 | 0.35 s | None |
| `demo`, 3 silos, 2 replicas; also two killed hosts, one of them replaced, and a killed recorder | 700 | 9 | 0 | 0.22 s | `late_parties`, `completeness` |

These runs had no lost or changed step, wrong digest, partial batch, repeated fingerprint or plaintext.
They cannot show a missing fsync, since a kill keeps the page cache.

## Findings, as of commit 1eaea2c

1. **A node that is down when the run ends never finishes.** The others exit with 0, and it stays in
   `connecting`. A replica that was killed at step 603 of 700 and started after the end got no model;
   restarting the servers did not help within 12 s, as they wait for all the other banks. Killing one
   node right after the export record left one node running in 3 of 4 trials: the silo itself, the
   worker itself, and, for the helper, its worker. Every bank had the model in those trials.
2. **A paused helper or helper worker is not named for 6.6 to 7.0 s.** Until then the orchestrator
   reports `training` and an empty `waiting_for`. It then names working banks for about 0.4 s, with
   `abort` reasons such as `bank-00 is disconnected`. A paused silo was named in under 1 s.
3. **A silo names both servers when one party is missing**: while another bank has not yet connected
   for the first time, and while only the helper is down.
4. `audit` fails on a healthy worker's state directory.
5. A worker always reports `committed_step` 0.
6. `storage.md` omitted `status.json`, `process.lock` and the head's `rewind_hash`, and did not say
   that the head is a map. The checker's first parser failed on that.

All six are fixed; [run-end.md](run-end.md) covers the first three.
