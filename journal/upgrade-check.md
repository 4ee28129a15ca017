# The upgrade to 0.3.0, checked from a user's side

## Problem

The stored fixtures are small runs that mostly stopped cleanly, and their tests come from the authors of the upgrade code.
A model that had written none of that code made new runs with the programs of 2c5c32f, 6bd944d and d26514a, and followed only the
changelog and the compatibility page. Unless stated, figures are from a shared 32-core machine with a load average of 30 to 70.

## What was checked

Each release trained ten jobs: AdamW with embeddings, dropout, clipping and a holdout; `defer` with a paused bank, with and without silo layers; private `bce` and `mse`;
a PyTorch module; three classes; early stopping on validation files; plaintext mode; and a warm start. Two used the node commands, and the others `local`.
Three more runs passed through two or three releases. Every process of each run got SIGKILL in mid-run, and the old program finished a copy.

| Check | Cases | Result after the fixes |
|---|---|---|
| Resume the killed run: the old records, digest and scores, `verify`, `audit` and `report` | 33 | Passed |
| Open the finished run: the same, with a verification run and ONNX scores, and the audit of any old evidence | 33 | Passed. 4 failed before |
| Mixed releases, with the new one at one bank, at the helper, or at all nodes but one. Then upgrade the rest | 7 | The new node named the protocol versions, and each run ended with the old digest |
| After the upgrade, empty a server's or a bank's directory, or restore its backup from before the upgrade | 18 | The old digest |
| Add standbys, workers and replicas; end a private run early; release after a stored range error; warm-start from an old model | 12 | Passed |
| Start the old program on records of the new one, then the new one again | 3 | No record changed. 0.2.0's banks exit with an internal error, and 0.1.0's servers blame their storage key |
| End a private run at its committed step without consent, with lowered minimums | 3 | Passed, with the `--steps` of the refusal |
| The tutorial, the deployment guide and the Python example of 0.2.0, with only the ports changed | 3 | Passed |
| Options, API parameters and 75 names of metrics and JSON fields of 0.2.0 | | None is gone |
| 240 random jobs, 5 central steps in each old release and under its rules in the new one | 648 that the old release accepted | Equal job hashes and digests |
| The same jobs as new runs, against 0.2.0 | 224 | 93 equal digests. The rest are of a kind that the changelog lists as changed or refused |
| The demo from a wheel, an sdist and a git URL, on Python 3.14, and in a 0.2.0 checkout after a pull | 5 | Passed |

One of the 33 finished runs was repeated, because the test script had drawn one port twice.

## What failed

**A verification run rejected a correct model, and told the banks not to use it.** Release 0.1.0 validated a private job from logits at the banks. A replay does that on shares,
and the comparison demanded equal bits: a loss of 0.66685563 against 0.66685559. No fixture had a finished private run of 0.1.0 with validation rows; one has now.

| Option | Result |
|---|---|
| Replay the validation in both forms | Exact, but a second pass and further sums in the verification protocol, only for 0.1.0 |
| Choose the form by the setup version | Wrong for a run that 0.1.0 began and a later release finished |
| Accept the documented difference for setup versions 1 and 2 (kept) | The weights, and every later version's metrics, still need equal bits |

Wrong guess: that such a job has no silo layers. Three of the random jobs were private with a `relu` or `dropout` at the banks, and the first fix missed them.

**`audit --model` gave a useless remedy for a model that 0.1.0 released.** It said to finish the run, which changes nothing. That release stored no link between
a model file and a record. Trusting `finished.v1` instead would again let another run's file pass. The message and the changelog now name the verification run, which makes the link.
`report` does not use that link, and still shows the model as `unconfirmed`. That is a known issue.

**The fixture generator no longer ran under an old release**, because it imported a module that had moved.

## The stall of the data tests

[rows-beyond-memory.md](rows-beyond-memory.md) suspected a suspended reader whose threads the garbage collector joins. That mechanism is real.
After an error in `predict_file`, the reader's generator stayed in a reference cycle with the exception. A script then moved the next collection one allocation at a time through
`Thread.start`, and the eighth position blocked forever. Python 3.11 holds `threading._shutdown_locks_lock` there, and `Thread.join` needs it.

The earlier fix closed the readers of the two passes, and left `predict` and every other caller of `read_values` exposed. Closing each caller's generator would hold only until the next caller.
The readers' and `predict`'s generators now shut their pools down without a join, and the script passed all 59 positions. Whether this caused the one stalled run cannot be shown, because it left no stack trace.

## Files as users save them

Of 80 variants of a CSV file with numbers, dates, codes and a split key, 55 gave the clean result, 21 were refused with the cause, and 4 changed a value on purpose.
Under each old release's rules, every variant that it accepts gives the same values. So do 14 tables of 120,000 rows that are large enough for two processes, against 0.2.0:
CR and CRLF, quotes, decimal commas, padding, multi-line cells, Latin-1, gzip and three kinds of null. A scan of `NA`, `\N` or padded numbers takes twice the processor time of a clean one, as in 0.2.0.

## The first start

**Wrong guess: CSV on one core had become twice as slow.** That compared one core with the old code on eight. On one core, both passes over 400,000 rows took
8.0, 8.1 and 7.7 CPU seconds in 0.2.0, and 9.2, 8.2 and 8.0 now, with a holdout that only the new code had.

Two changes, timed together in four alternating pairs on a quiet machine. Seconds for both passes:

| Input | Before | With both |
|---|---|---|
| CSV, 400,000 rows, 1 core | 9.1, 7.2, 7.3, 6.7 | 7.2, 7.6, 5.9, 7.9 |
| CSV, 1.6 million rows, 8 cores | 7.0, 6.7, 6.4, 6.0 | 6.7, 6.2, 5.7, 5.9 |
| Its CPU seconds | 36.9, 35.1, 33.1, 30.9 | 33.5, 31.3, 29.0, 29.9 |
| Parquet, 6 million rows, 8 cores | 10.1, 6.6, 6.2, 6.1 | 7.7, 7.2, 7.0, 6.5 |

- **Kept: no UTF-8 check of cells that parse as numbers.** By itself it removes 2.1 of the 14.4 ms that parsing a block of 2 MB takes. On one core the gain is within the noise.
- **Dropped: two threads that copy the cells to shared memory.** The copy was a quarter of the reader's main thread under load. It is the only change for Parquet, which became slower in three of four pairs.
- **Not built: numbers as float64 straight from Arrow's CSV parser.** It took 11.7 ms per block against 12.3, and has other rules for padding and nulls.

At these sizes, 8 cores read CSV about 4.5 times as fast as one. The rest of the gap stays. Parsing is over half of the work and runs in both passes; keeping the scan's values
would avoid the second, for a temporary file of twice the cache's size.

## The scripts of earlier bug reports

All 7 cases of the last review passed. Of the 115 scripts from 6bd944d that still apply, 99 passed unchanged, and 2 more with GCC 9 and Python 3.14.

| The other 14 | Count | Result of an adapted copy |
|---|---|---|
| A small private job, which now needs consent | 6 | Passed with lowered minimums, and with the run table in place of `--steps` |
| A moved file, changed text, or a refusal that now comes earlier | 5 | Passed |
| The tolerance of the ranking metrics | 1 | Every exact value is within the reported bounds |
| A race in the script, which could fill the disk during the first export | 1 | Passed three times |
| A range error that names two layers | 1 | Fails, as the known issues say |

The scripts with private jobs were run again with lowered minimums, so that none passes only by the new refusal. The six attacks on 6bd944d patch internals that no longer exist, and were not ported.
