# Continuing a run

Up to the last section, this entry describes commit 05ad4cc, which was never released. Paths refer to that commit.

## Problem

A new bank, a new month or a range error needs a new run. A warm start kept the weights, but
restarted the optimizers, the warm-up and the batch order. The goal was the uninterrupted run's
digest. The obstacle is the server optimizer's state: it is an average of recent gradients, so
neither a bank nor a server may see it.

## Where the state travels

Only the chosen option was built.

| Option | Assessment |
|---|---|
| Release the state with the model | Breaks P6 for private jobs |
| Append to the old chain with a new roster | Every party pins the job hash and the roster of record 0, and a halted run must stay halted |
| The new servers read the old state directories | Would also serve runs that an old release has finished. But a step's record holds the state before the step, so workers and dealers would need the old job to apply its gradient, and each coordinator and standby the old disk |
| **Chosen:** the export gives the banks the state under both servers' storage masks | The servers need only their identities. One file serves a joining bank too, and one mechanism all jobs |

A mask derives from the export's attempt ID, so it covers one plaintext. Any number of runs can
remove it, and each does so from a fresh share. An export with Adam has 5 words per server parameter
instead of 2.

The state is not in `model.safetensors`, which goes to scoring systems and has the same bytes from
`local` and `reference`. `continuation.safetensors` contains the model, so the two cannot be mismatched.

The step offset is a job key, because workers and dealers need it for the rates and have no file. A
token in the job that also names the export would let the servers' operators approve one exact
state, but `reference` and the cluster would then need different job files. The attempt carries
those fields instead, and each silo checks them against its own file.

The float64 weights of the model file cannot hold both words of a server weight, so the file has the words too.

## Other scales

The first plan was to refuse a job whose fixed-point scales differ. But nearly every remedy for a
range error changes them: `weight_limit`, `gradient_scale` and `weight_decay` make the state's unit
coarser, and `max_grad_norm` makes it finer. Truncating each share locally is neither exact nor
free of wraps. So the first update converts the state on shares, with dealt material.

- To a coarser unit, Adam's squares are rounded up, which keeps the bound on velocity over their root.
- A finer unit comes with a smaller bound on gradients, so the state is clamped to that bound. It also
  magnifies the velocity's rounding errors, for which the new job's overflow proof has no room. Adam
  therefore moves each velocity toward zero by their bound, about 240 old units at the default betas.
  The guess was an effect below 1e-3 on the next ten updates. It is 1.8e-3 over gradients from 1e-7 to
  1e-2, and 2.7% at the smallest. SGD needs no such term.

Another batch size, momentum or betas change the unit by other than a power of two, or the meaning
of the sums, and are refused.

## Added values

An added value starts as a copy of the unlisted category, in the weights and in the state. Zero or
random weights would change the scores of its rows at once. The servers get the list of copied index
ranges, which follows from the two job files, to remove the masks in the new order.

## What starts again

Early stopping: a new month or roster changes the validation rows, so the old best score would be
the wrong baseline. Debts under `defer`: they refer to the old roster.

## Cost

`duotrain local` for 6 steps with 3 banks and 60,000 rows, in seconds from start to exit. Three runs in turn, on
four cores of a loaded machine. Both continued runs gave the digest of the 12-step reference.

| Profile | Weights only | Continued | Continued with `weight_limit = 128` | Model file, continuation file |
|---|---|---|---|---|
| `private` | 8.1, 8.2, 7.2 | 7.7, 8.2, 7.5 | 8.4, 8.0, 7.4 | 0.5 MB, 3.2 MB |
| `wide` | 8.5, 9.2, 8.9 | 8.1, 8.9, 8.4 | 9.7, 9.3, 9.2 | 9.8 MB, 30.9 MB |

## The runbook's first test

It killed all nodes at once in mid-commit, and took the step for `--steps` from `duotrain log`. That
printed one step, the restart rolled a second forward, and the run waited for the absent bank. The
runbook's own case is a run that already waits for that bank, with no commit in progress, and the
test now builds that case.

## What the port changed

| Finding | Change |
|---|---|
| After a bank left a private run, Adam's squares still continued. With a zero velocity, one step's update is a known gradient over their root, so the remaining banks could read them by consenting among themselves | The masks of all slots derive from the names. SGD starts from zero. Adam and ADOPT are refused, because zero squares without a new bias correction make the first updates too large. Restarting the optimizer's own step count would need that fact in every attempt |
| An export of a private job repeats the step's first export, whose sealed rows name another attempt | Only the weight rows are repeated. The slots are sealed again |
| The release minimums could be met with `step_offset` | They count this run's steps. A run that starts within an epoch repeats rows in the next, so its distinct rows are an expectation: 75,000 for 100,000 draws from the middle of 100,000 rows |
| The hash holdout reads category indexes, so an added value moved trained rows into validation | Refused unless the job has `split_key` or no holdout |
| The wide rules have other slots | The file records whether it is wide. A change was refused, until [the conversion](bugs/wide-state-refuses-continuation.md) was built |
| A verification run's banks compute the whole state, and have no server key | The servers send the seal's seed, only if every bank presents the same seal. One bank's request could name another run's export |
| The state was one msgpack blob with a hand-written length | Two int64 tensors, with a header and a digest in the metadata |
| Runs of earlier releases | Their exports keep two rows, so they have no continuation file |

## Independent tests

Six steps, then six continued steps with one changed setting, on 64 rows, against one PyTorch optimizer that keeps its state.
The figure is the largest error over the largest change of the continued steps.

| Change | Without ReLU (SGD, Adam) | With ReLU (SGD, Adam, AdamW) |
|---|---|---|
| `lr`, `weight_decay`, `eps`, `nesterov`, `pos_weight`, the scales, `max_grad_norm` of 0.3 or 1 | SGD below 1e-3, Adam up to 5.6e-3 | SGD below 1e-3, Adam up to 7e-2 |
| A new `max_grad_norm = 0.01`, which clamps the state | 0.73 to 0.86 | 0.76 to 0.89 |

At this batch size, 34 of the 242 pairs of jobs were refused because one needs the wide arithmetic. [A later test](bugs/converted-optimizer-state.md) isolated the larger errors.
A lower `max_grad_norm`, and a finer unit with Adam, are now refused.
