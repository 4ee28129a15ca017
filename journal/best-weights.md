# Releasing the best validation, and each bank's own metrics

Up to the last section, this entry describes commit 05ad4cc, which was never released. Paths refer to that commit.

## Problem

A run peaked at an average precision of 0.494 and released 0.475. The best server weights exist only as shares, the servers prune every
state but the newest, and only the banks know the metrics. In a private job, no bank may get a second model.

## Options

Only the first was built.

| Option | For | Against |
|---|---|---|
| **Two more rows of the server state, selected by a shared bit** | Crashes, pruning, empty disks and standbys need no new code. The servers learn nothing | Each step's record grows from 5 to 7 words per weight with Adam |
| A payload of the validation record, selected in the same way | No cost per step | A new payload with its own retention, loading and record format |
| The banks tell the servers which validation to retain | No computation on shares | The servers learn the order of the metrics, and every party must check that claim |
| The banks keep each validation's weights under the servers' masks | Nothing new at the servers | A download per validation, and the servers learn the best step when they release its seed |

After a validation, each shard's dealer inputs a bit b, and the pair computes `best + b * (current - best)`. That is one round, after the
weights are published. Both rows of the master weights are kept, so the digest equals that of `--steps best_step`. I could not measure its cost:
three alternating pairs of the card job on a loaded machine gave 156, 138 and 289 steps per minute with it, and 136, 225 and 149 without.

A validation at a pause between two intervals competes only for that release. Otherwise the final model would depend on where the run paused.
The silo's best weights, step and metrics are part of the checkpoint, because a silo that starts from a snapshot replays no earlier validation.

## A bank's own metrics

A private job sends no logits, so each bank scores its validation rows with the released model after the run. That code is outside the protocol:
a function of the job, the model file and the data files. `local` stops the silos as soon as they have the model, so it calls the function itself.

I first meant to store the incumbent score in the row cache, like a row weight. Then every bank would need the column, under one name, from the
start of the run. Reading it afterwards keeps it out of the job hash and the table digest. The logit histogram suits no score from 0 to 999, so
these metrics use one bin per distinct score, which is exact.

`training.steps = 0` evaluates only validation rows, and a new month's file has none. Treating a data file as validation rows whenever there is no
validation file would silently mix one bank's training rows with another's new ones. `validation_fraction = 1` states it for all banks instead.

## What the port changed

- **Minimums.** The best validation can be the first, so a private job without consent needs 1,000 steps and 100,000 rows by then.
  Skipping earlier validations instead would have made small jobs ignore the key without a word.
- **Exports are self-contained.** A silo that skips steps builds the model from the export alone, so the payload has the best step and its metrics.
  A private job's second export at a step repeats the first, so the silos keep the first selection.
- **Bounds.** The selection compares the metrics' estimates. The lower bounds would match early stopping, but not the numbers that users read.
- **Evaluations run as frozen jobs**, so their histogram stays on shares. The coarse bins [leak membership](private-validation.md), and an evaluation
  can be repeated at will, so a validation of a warm start's step 0 releases only each label's count.
- **Trained rows.** `validation_fraction = 1` gave only a warning for an equal row count, which new months can have too. The setup sum now always has the 20-bit
  fingerprint of all rows, and a model keeps those of its ancestors. Comparing the means would work for old models, but a warm start keeps its first run's. A fingerprint
  per bank would find one old file among new ones, but would make the model file depend on how the table is cut.
- **Bank metrics** use the code that already scored the released model for `validation.jsonl`, whose encrypted own metrics stay. A finished silo
  no longer recomputes them at a restart; an evaluation job adds an incumbent score afterwards.
