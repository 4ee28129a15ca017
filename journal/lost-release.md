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

**What remains.** If both servers are rolled back and no replica that remembers the release ever connects, nothing halts and no table changes. Without `release_step`, both
servers' `--steps` can then release another step. The state is identical to that of a run which never released, so only refusing every `--steps` of a private job
would close it. 0.2.0 documents that option, and a second run of the job discloses the same, so it stays, and is listed as a known issue.
