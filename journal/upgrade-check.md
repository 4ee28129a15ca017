# The upgrades to 0.3.0 and 0.4.0, checked from a user's side

The [last section](#the-upgrade-to-040) is about 0.4.0, and the others about 0.3.0.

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

## The upgrade to 0.4.0

An independent tester ran the programs of 2c5c32f, 6bd944d, d26514a and 0c1e8b0, each from `git archive` and `python setup.py build_ext --inplace`,
and continued with 0.4.0.dev3 by the changelog and the compatibility page. The runs had 2 banks and 6,000 to 140,000 rows, or 6 banks under `defer`,
and up to 1,500 steps of 128 rows. All programs shared one Python environment, so no dependency had the version of an old release's time.

### Commands

`OLD` is the earlier release's program. *Start* means both coordinators, both workers and both silos, with the commands of the deployment guide.

```text
OLD synth . --silos 2 --rows 6000 --profile fraud-team --fraud-rate 0.05
OLD keygen NAME; OLD consortium ...           # then start OLD, and SIGKILL every node after step 50 of 200
cp -a state killed                            # then start OLD again, which gives the expected digest
OLD predict state/alpha data/beta.parquet --output old.csv
mv state finished; cp -a killed state
duotrain check --offline --total-rows 6000 --identity NAME --state-dir state/NAME ...   # then start duotrain
duotrain predict state/alpha data/beta.parquet --output new.csv
duotrain verify job.toml --data-dir data --run-dir state/south --model state/alpha/model.safetensors
duotrain orchestrator|helper|silo --verify ...
duotrain evidence STATE_DIR... --output NAME.json; duotrain export state/alpha --output m.onnx
duotrain audit north.json south.json alpha.json beta.json --consortium consortium.toml --model m.onnx --require-verification
duotrain report state/alpha --with north.json --with south.json --with beta.json --model m.onnx
```

The run that the old program finished also got `predict`, the verification run and the audit. Before 0c1e8b0, its `evidence` needs
`--identity` and `--consortium`, as the upgrade steps of 0.3.0 say.

### Results

*Passed* means that a replay had the model's digest, and that the audit passed.

| Begun with | Case | Result |
|---|---|---|
| All four | The commands above, for a job with embeddings and AdamW, and for a private job with consent | Passed. The old digest, and a score difference of 0 |
| All four | `local` under `defer`, killed after 20 steps without a paused bank; with standbys for 0c1e8b0 | Passed. The old program's replay has the same digest |
| All four | `local --replicas 2`, killed while it waits for a paused bank | Passed |
| 0c1e8b0 | The commands above with standbys, after a takeover | Passed. The old digest and scores |
| 0c1e8b0 | `local` with early stopping and `release_best` (with silo layers, and private), a continued run, a private warm start, a sparse table, a PyTorch module | Passed. The old digest, last step, best step, metrics and scores |
| 0c1e8b0 | Both first coordinators, both standbys or one coordinator lost before the upgrade, and not started again | The run finished, and the audit passed |
| 0c1e8b0 | A server killed in mid-backfill; a rewind approved before the upgrade, with and without further steps; a failed range check, released and then cleared | Passed |
| 0c1e8b0 | A private job within the new minimums, without consent | Passed, with the digest of the old reference |
| 0c1e8b0 | The same with `adam` and `weight_decay` | `check` warns, and the nodes halt with the reason. With consent it passed, with that digest |
| 0c1e8b0 | A verification that the old program had finished, or had left after step 200 of 700 | The audit calls the model verified |
| 0c1e8b0 | One server and one bank upgraded first; later all nodes downgraded and upgraded again | The nodes name protocol versions 13 and 14. Passed |
| 0c1e8b0 | Agents, with and without standbys, with finished, verified, training, queued and pending runs. Then an emptied bank, a restored server and a fetch | Every run finished. The five that were verified and audited have the old reference's digest |
| 0c1e8b0 | Agents after a departure, a rotation and a cancellation. Both servers restored, a rewind by amendment, two rotations, two emptied agents and a warm start | The states stayed, and the runs finished |
| d26514a, 0c1e8b0 | CSV tables that a new run refuses, and a bank that is emptied after the upgrade | Passed. The old digest and scores |
| 2c5c32f, 0c1e8b0 | Both servers restored to a backup from before the upgrade, then the halt's `rewind` | Passed |
| d26514a | Both servers emptied, then the all-zero rewind | Passed |
| 0c1e8b0 | Encrypted identities, one restored from before its rotation, and a newer backup in place of a rewind | Passed |
| 2c5c32f | Three rotations during training, then an emptied server | Passed |
| 6bd944d | A release without a bank, and the added validation | Passed |
| 0c1e8b0 | The same for a private job below the minimums | It halts until the bank is back, and then passed |
| 0c1e8b0 | `pip install --upgrade` in a new environment, then the tutorial and the deployment guide of 0.3.0 with other ports | Status 0. No option or default of a command is gone |

Not run: tables in S3, proxies, a bank's own CA, the systemd units and separate machines.

### What was wrong

- [A resumed verification's servers showed step 0](bugs/resumed-verification-shows-step-0.md), and [a warning reported a release that was then refused](bugs/warning-reports-refused-release.md).
- The changelog lacked how to give the new consent under agents. The approval of 0.3.0 states none, so the run fails once even if the policy has it, and needs an amendment.
- It lacked that `runs --json` has no `model_digest` or `validation` for a verification that 0.3.0 finished. That release showed the verified run's newest model, and
  did not store which one it had verified. A new verification shows both.
- It said that `validation.jsonl` has mode 0600. A finished run's file keeps 0644.
