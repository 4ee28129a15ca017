# The run table records a lost release

**Problem.** A private job releases one model. After both servers lost that release, a replica that remembered it restricted the retraining. A spare replica did not.
Under `defer`, spare replicas retrained steps 3 to 6 without consent, and the plans of a second pass can differ, so the banks could get two models of step 6.
`release_step` did not prevent it: it fixes the step, and not the plans. A test with emptied silo directories showed the release.

| Option | Result |
|---|---|
| After any rewind, a private job under `defer` needs every bank's consent | Rejected. Most rewinds lose no release, and those runs could never continue |
| A private job ignores `defer` | Rejected. It removes a documented policy to close a rare case |
| Treat `release_step` after a rewind as a lost release | Rejected. Operators also set it to end a run that has released nothing |
| The halt message's `rewind` command stores `lost_release_step` in the `[run]` table | Chosen |

The replica that exposes the loss is connected at that moment, so the halt message can name its release. Every party installs the table, and no restore undoes that.
Both coordinators and each silo apply `check_lost_release`, and the test plants a bug in the first two in turn. Under `wait`, retraining up to that step stays allowed.

## The table is the only source of a release

Two cases were left, and both took a fact from state directories: that `--steps` had released a model, and that no release was lost if the halting replica knew none.

| Case | Rule for new runs | Rejected |
|---|---|---|
| A release by `--steps` | It needs `release_step` or every bank's consent. Runs of 0.2.0 keep the option | Keeping it for compatibility, as at first |
| A spare causes the halt | Retraining that can differ, under `defer` or from a new setup, needs `lost_release_step`, and 0 states that none was lost | Collecting the releases of all connected replicas, which fails if the one with the model is down. A table that names the record to release, which makes every party act at the end of every run |

This is the first option of the table above, with a way to continue. A further rewind resets the 0, but never a lost step.

**What remains.** If both servers are rolled back and no replica that remembers the release ever connects, nothing halts and no table changes. The files are identical to those of a run that never went further, so no program can refuse one and continue the other.
The step is fixed, so under `wait` the model is the same. Under `defer`, or with other data after the loss of the setup, it is a second run of the job.

## Independent test

Four agents trained a private job of 140,000 rows without consent, and both servers lost their disks. The rewind halted for the statement, `--lost-release 0` retrained,
an amended `release_step` gave the reference's model, and a later one was refused. One fault: an amendment with only `--lost-release 0` was accepted and changed nothing,
because 0 counted as an absent option.

The simulation had no schedule for these rules, as all its banks consent. `tests/simulation/test_lost_releases.py` has four, each with a mutant that then releases a model:
a missing statement counts as 0, a 0 outlives the next rewind, `defer` retrains a lost release, and `--steps` needs no table.
