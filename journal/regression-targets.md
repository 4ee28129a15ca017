# Large regression targets

## Problem

`mse` jobs with large targets stopped in mid-run with a range error. A server unit's weights have a norm
of at most 16, and the gradient limits assume errors of about unit scale.

The test grid has two silos of 1,000 rows, y = m (1 + 0.1 x) plus noise, and 300 steps of 256 rows. It
crosses four layer arrangements with SGD at 0.01, SGD at 0.0001 and Adam at 0.01. At 2c5c32f:

| m | Jobs that failed, of 12 | Failing steps | Best r2 of the others |
|---|---|---|---|
| 50 | 2 | 4, 21 | 0.99 |
| 150 | 5 | 3 to 66 | 0.988 |
| 1,000 | 12 | 1 to 49 | |

## Options

- **Standardize the labels automatically.** It changes the digest of every `mse` job, and releases the
  label's sums. Not built.
- **Raise the limits from the labels.** The limits are in the job hash, and the servers must not learn
  the labels' scale. Not built.
- **Refuse above a threshold.** This was the plan, on the wrong guess that no job with targets of 150
  trains. 7 of the 12 finish, three of them with r2 of 0.96 or more, and they must keep their digests.
- **Two job keys and a local trial.** Chosen. `target_mean` and `target_std` are public, and change
  nothing at their defaults. A silo with large targets tries the job on its own rows, and refuses it
  only if that fails and a second trial with the proposed settings passes.

## Result

Of the 24 jobs with m of 150 or 1,000, the trial refused exactly the 17 that fail, in 0.8 to 1.7 s per
silo. All 17 finished with the printed settings: 13 with r2 of 0.96 or more, and the four with SGD at
0.0001 with r2 of 0.15 or less, because that rate is too low for 300 steps. The 17 jobs of the whole grid
that finished at 2c5c32f have the same digests.

The trial is bounded and sees one silo, so it can miss a late failure, and can refuse a job that the
pooled rows would train. Setting `precision.gradient_scale` skips it. Jobs below the trial's threshold,
such as m = 50, still fail in mid-run, with an error that names the two keys.

msgspec's `omit_defaults` compares floats by identity, so an explicit `target_mean = 0` changed the job
hash until `MseSpec` replaced equal values by the default objects.
